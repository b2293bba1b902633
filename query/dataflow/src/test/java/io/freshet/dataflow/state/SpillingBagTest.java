package io.freshet.dataflow.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.storage.ScratchFile;
import io.freshet.sim.SimScratchFile;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SpillingBagTest {
    private static final long SEED = Long.getLong("freshet.seed", 1);

    private final Random random = new Random(SEED);
    private final TestOverflow disk = new TestOverflow(SEED);
    private final Overflow overflow = disk.overflow(20_000, 1 << 20, 100_000, 1 << 30);
    private final TreeMap<byte[], Long> model = new TreeMap<>(Arrays::compareUnsigned);
    private final ByteArrayList found = new ByteArrayList();
    private StateStore store = StateStore.spillingTo(overflow);
    private RankedBag bag = store.rankedBag();
    private SortedBag.Cursor cursor = bag.cursor();

    @Test
    void behavesAsASortedMapThroughWritesMergesAndCheckpoints() {
        for (int i = 0; i < 150_000; i++) {
            Map.Entry<byte[], Long> old = model.ceilingEntry(key());
            if (old != null && random.nextInt(3) == 0) {
                add(old.getKey(), -old.getValue());
            } else {
                add(key(), random.nextInt(50) == 0 ? random.nextLong(1, 1L << 40) : 1);
            }
            if (i % 10 == 0) {
                checkWalk();
            }
            if (i % 25_000 == 0) {
                restore();
                checkPlaces();
            }
        }
        assertThat(disk.filesMade()).isGreaterThan(100);
        assertThat(disk.filesOpen()).isLessThan(40);
        store.close();
        assertThat(disk.filesOpen()).isZero();
    }

    @Test
    void whatBigStepsTakeBackIsMergedAwayOnceTheyHaveEnded() {
        disk.setTick(Duration.ZERO);
        store = StateStore.spillingTo(disk.overflow(200_000, 1 << 30));
        bag = store.rankedBag();
        int rows = 300_000;
        IntStream.range(0, rows).forEach(row -> bag.add(RankSearch.startOf(row), 1));
        store.stepEnded();
        passes(1000);
        long filled = store.diskBytes();

        store.expectBurst();
        IntStream.range(0, rows / 2).forEach(row -> bag.add(RankSearch.startOf(row), -1));
        passes(1000);
        assertThat(store.diskBytes()).isGreaterThan(filled);

        disk.advance(Duration.ofSeconds(3));
        passes(1000);
        assertThat(store.diskBytes()).isLessThan(filled * 3 / 4);
    }

    private void passes(int count) {
        IntStream.range(0, count).forEach(_ -> store.relieveBetweenPasses());
    }

    @Test
    void takingEachFirstEntryInTurnReadsLittle() {
        for (int i = 0; i < 300_000; i++) {
            bag.add(RankSearch.startOf(i), 1);
        }
        int taken = 0;
        // Passing those taken before would be 45 billion moves.
        for (; cursor.seek(new ByteArrayList()); taken++) {
            assertThat(cursor.prefix()).isEqualTo(taken);
            bag.add(RankSearch.startOf(taken), -1);
        }
        assertThat(taken).isEqualTo(300_000);
        for (int i = 0; i < 1000; i++) {
            store.relieveBetweenPasses();
        }
        assertThat(store.diskBytes()).isLessThan(100_000);
    }

    @Test
    void everyDamagedByteOfABlockIsNoticed() {
        ScratchFile sound = new SimScratchFile();
        int[] damagedAt = {-1};
        SortedFileWriter writer = new SortedFileWriter(
                new ScratchFile() {
                    @Override
                    public void append(byte[] bytes, int length) {
                        sound.append(bytes, length);
                    }

                    @Override
                    public void read(long position, byte[] into, int length) {
                        sound.read(position, into, length);
                        if (damagedAt[0] >= position && damagedAt[0] < position + length) {
                            into[damagedAt[0] - (int) position] ^= 4;
                        }
                    }

                    @Override
                    public void close() {}
                },
                BagKind.SORTED,
                64,
                HashFilter.NONE);
        for (int i = 0; i < 200; i++) {
            writer.add(RankSearch.startOf(i).elements(), Integer.BYTES, 1);
        }
        SortedFile file = writer.finish();
        assertThat(countEntries(file)).isEqualTo(200);
        for (damagedAt[0] = 0; damagedAt[0] < file.size().bytes(); damagedAt[0]++) {
            assertThatThrownBy(() -> countEntries(file)).isInstanceOf(DamagedState.class);
        }
    }

    private static int countEntries(SortedFile file) {
        FileCursor cursor = new FileCursor(file);
        int entries = 0;
        for (boolean more = cursor.seek(new ByteArrayList()); more; more = cursor.next()) {
            entries++;
        }
        return entries;
    }

    private void restore() {
        StateStore old = store;
        store = StateStore.spillingTo(overflow);
        bag = store.rankedBag();
        cursor = bag.cursor();
        disk.restore(old::save, store::load);
        old.close();
    }

    /** Strings that begin each other, end in zeros, agree for longer than an index knows, or fill a block. */
    private byte[] key() {
        int same = random.nextInt(4) == 0 ? 30 : 0;
        byte[] key = new byte[Integer.BYTES + same + (random.nextInt(500) == 0 ? 900 : random.nextInt(9))];
        ByteBuffer.wrap(key).putInt(random.nextInt(3));
        for (int at = Integer.BYTES + same; at < key.length; at++) {
            key[at] = (byte) (random.nextInt(6) * 51);
        }
        return key;
    }

    private void add(byte[] key, long diff) {
        model.merge(key, diff, (old, _) -> old + diff == 0 ? null : old + diff);
        bag.add(new ByteArrayList(key), diff);
    }

    private void checkWalk() {
        byte[] key = key();
        assertThat(bag.count(new ByteArrayList(key))).isEqualTo(model.getOrDefault(key, 0L));
        boolean forward = random.nextBoolean();
        Map.Entry<byte[], Long> expected = forward ? model.ceilingEntry(key) : model.lowerEntry(key);
        check(forward ? cursor.seek(new ByteArrayList(key)) : cursor.seekBefore(new ByteArrayList(key)), expected);
        while (expected != null && random.nextInt(20) > 0) {
            store.relieve();
            forward ^= random.nextInt(10) == 0;
            expected = forward ? model.higherEntry(expected.getKey()) : model.lowerEntry(expected.getKey());
            check(forward ? cursor.next() : cursor.previous(), expected);
        }
    }

    private void check(boolean atEntry, Map.@Nullable Entry<byte[], Long> expected) {
        assertThat(atEntry).isEqualTo(expected != null);
        if (expected != null) {
            cursor.copyKey(found);
            assertThat(found.toByteArray()).isEqualTo(expected.getKey());
            assertThat(cursor.count()).isEqualTo(expected.getValue());
        }
    }

    private void checkPlaces() {
        long[] places = new long[3];
        model.forEach((key, count) -> {
            int prefix = ByteBuffer.wrap(key).getInt();
            if (places[prefix] < 200 || random.nextInt(20) == 0) {
                bag.copyKeyAt(prefix, places[prefix] + (random.nextBoolean() ? 0 : count - 1), found);
                assertThat(found.toByteArray()).isEqualTo(key);
            }
            places[prefix] += count;
        });
    }
}
