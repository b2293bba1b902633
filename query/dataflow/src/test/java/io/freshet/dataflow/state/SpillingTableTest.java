package io.freshet.dataflow.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillingTableTest {
    private static final int KEYS = 30_000;
    private static final int SUM = 0;
    private static final int BLOB = 1;

    private record Entry(long sum, int id, int blobLength) {}

    private final Map<Integer, Entry> model = new HashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aBigOneIsSortedIntoAFileWhenItsFillEndsAndLosesNothing(long seed) {
        Random random = new Random(seed);
        TestOverflow disk = new TestOverflow(seed);
        StateStore store = StateStore.spillingTo(disk.overflow(500_000, 1 << 30));
        KeyedTable table = store.table(2);
        Blobs blobs = table.blobs(BLOB);
        for (int i = 0; i < KEYS; i++) {
            change(table, blobs, random);
        }
        long hashedBytes = store.bytes();
        assertThat(disk.filesMade()).isZero();

        store.stepEnded();
        assertThat(disk.filesMade()).isOne();
        assertThat(store.bytes()).isLessThan(hashedBytes / 2);

        for (int i = 0; i < 5 * KEYS; i++) {
            change(table, blobs, random);
            if (i % 100 == 0) {
                store.relieveBetweenPasses();
            }
        }
    }

    /** Checks a key's entry, and then changes or removes it. Some blobs are too long to be sorted with the others. */
    private void change(KeyedTable table, Blobs blobs, Random random) {
        int key = random.nextInt(KEYS);
        byte[] bytes = new RowBuilder().addWord(key).toBytes();
        table.makeRoom();
        int entry = table.findOrAdd(bytes, 0, bytes.length, (int) Hashing.hash(bytes));
        int blob = (int) table.word(entry, BLOB);
        Entry found =
                new Entry(table.word(entry, SUM), table.id(entry), blob == StateStore.NONE ? 0 : blobs.length(blob));
        assertThat(found).isEqualTo(model.getOrDefault(key, new Entry(0, found.id, 0)));
        if (blob != StateStore.NONE) {
            blobs.remove(blob);
        }
        if (random.nextInt(10) == 0) {
            table.remove(entry);
            model.remove(key);
            return;
        }
        int length = random.nextInt(1000) == 0 ? 2000 : random.nextInt(3);
        table.setWord(entry, BLOB, length == 0 ? StateStore.NONE : blobs.add(new byte[length], 0, length));
        model.put(key, new Entry(table.addWord(entry, SUM, random.nextInt()), found.id, length));
    }
}
