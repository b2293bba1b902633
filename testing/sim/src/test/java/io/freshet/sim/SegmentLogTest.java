package io.freshet.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.disk.SegmentLog;
import io.freshet.runtime.disk.SegmentLog.Entry;
import io.freshet.runtime.disk.SegmentLog.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Tests the runtime's log here, where there is a disk that can fail. */
class SegmentLogTest {
    private Simulation sim;
    private SimNode node;
    private final List<Long> appended = new ArrayList<>();

    @Property(tries = 300)
    void aPowerLossKeepsEverythingSyncedAndNothingOutOfOrder(@ForAll long seed) {
        start(seed);
        RandomGenerator random = sim.random();
        for (int life = 0; life < 5; life++) {
            append(random.nextInt(40));
            if (!appended.isEmpty() && random.nextBoolean()) {
                int keep = 1 + random.nextInt(appended.size());
                log().truncateAfter(appended.get(keep - 1));
                appended.subList(keep, appended.size()).clear();
            }
            sync();
            int synced = appended.size();
            append(random.nextInt(40));
            sim.runFor(Duration.ofNanos(random.nextInt(1_000_000)));
            node.losePower();
            node.restart();

            List<Long> found = new ArrayList<>();
            assertThat(readAll(0, found)).isInstanceOf(Page.Entries.class);
            assertThat(found).hasSizeGreaterThanOrEqualTo(synced).isEqualTo(appended.subList(0, found.size()));
            appended.subList(found.size(), appended.size()).clear();
        }
    }

    @Property(tries = 300)
    void aFlippedBitIsNeverReadAsData(@ForAll long seed) {
        start(seed);
        append(60);
        sync();
        node.disk().flipBit("log/");
        if (sim.random().nextBoolean()) {
            node.restart();
        }
        List<Long> found = new ArrayList<>();
        Page last = readAll(0, found);
        assertThat(found).hasSizeLessThan(60).isEqualTo(appended.subList(0, found.size()));
        boolean reachedEnd = !found.isEmpty() && found.getLast() == log().lastKey();
        assertThat(last).isInstanceOf(reachedEnd ? Page.Entries.class : Page.Damaged.class);
    }

    @Property(tries = 20)
    void discardingFreesSpaceAndResettingStartsAnywhere(@ForAll long seed) {
        start(seed);
        append(100);
        sync();
        long before = node.disk().usedBytes();
        log().discardUpTo(appended.get(79));
        List<Long> found = new ArrayList<>();
        assertThat(readAll(appended.get(78), found)).isInstanceOf(Page.Discarded.class);
        readAll(appended.get(79), found);
        assertThat(found).isEqualTo(appended.subList(80, 100));
        assertThat(log().sizeBytes()).isEqualTo(node.disk().usedBytes()).isLessThan(before / 2);

        log().reset(7);
        sync();
        node.restart();
        assertThat(List.of(log().baseKey(), log().lastKey())).containsExactly(7L, 7L);
    }

    @Property(tries = 5)
    void bigRecordsAreCompressedAndPagesCountTheirPlainSize(@ForAll long seed) {
        start(seed);
        node.kill();
        node.start(env -> SegmentLog.openCompressing(env, "log", 1 << 20, 1000));
        byte[] noise = new byte[5000];
        sim.random().nextBytes(noise);
        List<byte[]> payloads = List.of(new byte[100_000], new byte[200_000], noise, new byte[999]);
        payloads.forEach(payload -> log().append(log().lastKey() + 1, payload));
        sync();
        assertThat(log().sizeBytes()).isBetween(6000L, 7000L);

        node.restart();
        for (int maxBytes : List.of(50_000, 1_000_000)) {
            Page.Entries page = (Page.Entries) sim.<Page>await(done -> log().read(0, maxBytes, done));
            assertThat(page.entries().stream().map(Entry::payload))
                    .containsExactlyElementsOf(maxBytes == 50_000 ? payloads.subList(0, 1) : payloads);
        }
    }

    private void start(long seed) {
        appended.clear();
        sim = new Simulation(seed, SimClusters.of(List.of(), 0, 1, 0));
        node = sim.node("worker-1");
        node.start(env -> SegmentLog.open(env, "log", 300));
    }

    private SegmentLog log() {
        return node.instance(SegmentLog.class);
    }

    private void append(int count) {
        for (int i = 0; i < count; i++) {
            long key = log().lastKey() + 1 + sim.random().nextInt(3);
            log().append(key, payload(key));
            appended.add(key);
        }
    }

    private void sync() {
        sim.<Boolean>await(done -> log().sync(() -> done.accept(true)));
    }

    private Page readAll(long afterKey, List<Long> keys) {
        Page page = sim.await(done -> log().read(afterKey, 100, done));
        if (!(page instanceof Page.Entries(List<Entry> entries)) || entries.isEmpty()) {
            return page;
        }
        for (Entry entry : entries) {
            assertThat(entry.payload()).isEqualTo(payload(entry.key()));
            keys.add(entry.key());
        }
        return readAll(keys.getLast(), keys);
    }

    private static byte[] payload(long key) {
        byte[] payload = new byte[(int) (key % 23)];
        Arrays.fill(payload, (byte) key);
        return payload;
    }
}
