package io.freshet.dataflow.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.state.RowIndex.KeyChange;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedIndexTest {
    private static final int FILLED_KEYS = 20_000;

    private final TestOverflow disk = new TestOverflow(1);
    private RowIndex index = StateStore.inMemory().index(1);
    private final Map<Integer, Map<String, Long>> model = new HashMap<>();
    private Runnable afterChange = () -> {};

    @RepeatedTest(3)
    void behavesAsAMapOfBagsWhileItGrowsAndEmpties(RepetitionInfo repetition) {
        Random random = new Random(Long.getLong("freshet.seed", 1) * 31 + repetition.getCurrentRepetition());
        changeAndEmpty(random);
    }

    @Test
    void behavesTheSameWhileItSpills() {
        StateStore store = StateStore.spillingTo(disk.overflow(50_000, 1 << 30, 200_000));
        store.stepEnded();
        index = store.index(1);
        index.expectRepeatedSearches();
        afterChange = store::relieveBetweenPasses;
        changeAndEmpty(new Random(Long.getLong("freshet.seed", 1)));
        assertThat(disk.filesMade()).isGreaterThan(50);
    }

    /** The second room is sometimes too small, so that copies are dropped and the bag gets more files. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 30, 3 << 20})
    void behavesTheSameWhileItComesBackFromTheFileOfItsFill(long leastRoom) {
        Random random = new Random(Long.getLong("freshet.seed", 1));
        StateStore store = filled(disk.overflow(8 << 20, 1 << 30, 1 << 30, 1 << 30, leastRoom));
        afterChange = () -> {
            index.prefetch(new long[8], 8);
            if (random.nextInt(20) == 0) {
                store.relieveBetweenPasses();
            }
        };
        changeAndEmpty(random);
    }

    @Test
    void aFillLeavesItInAFileUntilItIsBusy() {
        StateStore store = filled(disk.overflow(8 << 20, 1 << 30));
        assertThat(store.bytes()).isLessThan(FILLED_KEYS * 10);

        for (int pass = 0; pass < 100_000; pass++) {
            index.prefetch(new long[1], pass % 10 == 0 ? 1 : 0);
            store.relieveBetweenPasses();
        }
        assertThat(disk.filesOpen()).isOne();

        for (int pass = 0; pass < 100; pass++) {
            index.prefetch(new long[50], 50);
            store.relieveBetweenPasses();
        }
        assertThat(disk.filesOpen()).isZero();
        model.forEach((key, rows) -> assertThat(rowsOf(key)).isEqualTo(rows));
    }

    @Test
    void theRowsOfABigStepAreNotHashedInOnePass() {
        StateStore store = filled(disk.overflow(8 << 20, 1 << 30));
        store.expectBurst();
        for (int key = FILLED_KEYS; key < 15 * FILLED_KEYS; key++) {
            add(key, "v", 1);
        }
        long before = store.bytes();

        for (int pass = 0; pass < 90; pass++) {
            index.prefetch(new long[5000], 5000);
            store.relieveBetweenPasses();
            assertThat(store.bytes()).isLessThan(before + (2 << 20));
        }
        assertThat(disk.filesOpen()).isPositive();
        model.forEach((key, rows) -> assertThat(rowsOf(key)).isEqualTo(rows));
    }

    @Test
    void oneThatIsJustTooBigLeavesNoRowsOnTheHeap() {
        StateStore store = StateStore.spillingTo(disk.overflow(700_000, 1 << 30));
        store.stepEnded();
        fill(store);
        assertThat(store.diskBytes()).isZero();

        for (int pass = 0; pass < 1000; pass++) {
            store.relieveBetweenPasses();
        }

        assertThat(store.bytes()).isLessThan(FILLED_KEYS * 10);
        model.forEach((key, rows) -> assertThat(rowsOf(key)).isEqualTo(rows));
    }

    @Test
    void aFillSortsABigOneStraightIntoAFile() {
        StateStore store = filled(disk.overflow(700_000, 1 << 30));

        assertThat(disk.filesMade()).isOne();
        assertThat(store.bytes()).isLessThan(FILLED_KEYS * 20);
        model.forEach((key, rows) -> assertThat(rowsOf(key)).isEqualTo(rows));
    }

    @Test
    void itIsOnTheHeapOnlyWhileItsUsePaysForThat() {
        disk.setTick(Duration.ofMillis(100));
        StateStore store = filled(disk.overflow(2 << 20, 1 << 30));
        Random random = new Random(1);
        for (int round = 0; round < 6; round++) {
            boolean isBusy = round % 2 == 1;
            int filesBefore = disk.filesMade();
            for (int pass = 0; pass < 4000; pass++) {
                int searches = isBusy ? 100 : 1;
                index.prefetch(new long[searches], searches);
                add(random.nextInt(FILLED_KEYS), "v", random.nextBoolean() ? 1 : -1);
                store.relieveBetweenPasses();
            }
            assertThat(disk.filesOpen() == 0).isEqualTo(isBusy);
            assertThat(store.bytes() > 700_000).isEqualTo(isBusy);
            assertThat(disk.filesMade() - filesBefore).isLessThan(5);
            model.forEach((key, rows) -> assertThat(rowsOf(key)).isEqualTo(rows));
        }
    }

    @Test
    void oneWhoseUseWaversStaysWhereItIs() {
        StateStore store = filled(disk.overflow(2 << 20, 1 << 30));
        int moves = 0;
        boolean wasOnHeap = false;
        for (int searches = 100; searches > 5; searches = searches * 9 / 10) {
            for (int pass = 0; pass < 4000; pass++) {
                int wavering = pass / 400 % 2 == 0 ? searches : searches * 4 / 5;
                index.prefetch(new long[wavering], wavering);
                disk.advance(Duration.ofMillis(125));
                store.relieveBetweenPasses();
                if (pass % 20 == 0 && wasOnHeap != (disk.filesOpen() == 0)) {
                    wasOnHeap = !wasOnHeap;
                    moves++;
                }
            }
        }
        assertThat(moves).as("its moves, to the heap and back").isEqualTo(2);
    }

    @Test
    void aFilesPagesAreCopiedOnlyWhileTheyAreReadOften() {
        disk.setTick(Duration.ofMillis(100));
        StateStore store = filled(disk.overflow(700_000, 1 << 30));
        Random random = new Random(1);
        for (int searches : new int[] {1, 100, 0}) {
            for (int pass = 0; pass < 2000; pass++) {
                random.ints(pass % 4 == 0 ? searches : 0, 0, FILLED_KEYS)
                        .forEach(key -> assertThat(rowsOf(key)).isEqualTo(model.get(key)));
                store.relieveBetweenPasses();
            }
            assertThat(store.cachedBytes() > 0).isEqualTo(searches == 100);
        }
    }

    private StateStore filled(Overflow overflow) {
        StateStore store = StateStore.spillingTo(overflow);
        fill(store);
        store.stepEnded();
        return store;
    }

    private void fill(StateStore store) {
        index = store.index(1);
        for (int key = 0; key < FILLED_KEYS; key++) {
            add(key, "v".repeat(key % 1000 == 0 ? 2000 : 1), key % 100 == 1 ? 1000 : 1);
        }
    }

    private void changeAndEmpty(Random random) {
        for (int i = 0; i < 60_000; i++) {
            int key = random.nextBoolean() ? random.nextInt(3) : random.nextInt(20_000);
            int length = random.nextInt(5000) == 0 ? 300_000 : random.nextInt(key < 3 ? 700 : 2);
            add(key, "v".repeat(length), random.nextBoolean() ? 1 : -1);
        }
        model.forEach((key, rows) -> assertThat(rowsOf(key)).isEqualTo(rows));
        for (int key : model.keySet()) {
            rowsOf(key).forEach((value, count) -> add(key, value, -count));
            assertThat(rowsOf(key)).isEmpty();
        }
    }

    @Test
    void longRowsThatRepeatAreMergedBeforeAnyIsTakenBack() {
        Random random = new Random(1);
        for (int i = 0; i < 30_000; i++) {
            add(random.nextBoolean() ? 0 : random.nextInt(500), "v".repeat(100 + random.nextInt(20)), 1);
        }
        model.forEach((key, rows) -> {
            assertThat(rowsOf(key)).isEqualTo(rows);
            Map.copyOf(rows).forEach((value, count) -> add(key, value, -count));
            assertThat(rowsOf(key)).isEmpty();
        });
    }

    private void add(int key, String value, long diff) {
        Map<String, Long> rows = model.computeIfAbsent(key, _ -> new HashMap<>());
        boolean wasEmpty = rows.isEmpty();
        rows.merge(value, diff, (a, b) -> a + b == 0 ? null : a + b);
        byte[] keyBytes = new RowBuilder().addWord(key).toBytes();
        byte[] row = new RowBuilder().addWord(key).addText(value).toBytes();
        assertThat(index.add(row, 0, keyBytes.length, row.length, (int) Hashing.hash(keyBytes), diff))
                .isEqualTo(wasEmpty ? KeyChange.APPEARED : rows.isEmpty() ? KeyChange.VANISHED : KeyChange.NEITHER);
        afterChange.run();
    }

    private Map<String, Long> rowsOf(int key) {
        byte[] bytes = new RowBuilder().addWord(key).toBytes();
        Map<String, Long> rows = new HashMap<>();
        int entry = index.first(bytes, 0, bytes.length, (int) Hashing.hash(bytes));
        assertThat(entry == StateStore.NONE || index.mayHave((int) Hashing.hash(bytes)))
                .isTrue();
        for (; entry != StateStore.NONE; entry = index.next(entry)) {
            RowBuilder row = new RowBuilder();
            index.appendRow(entry, row);
            rows.merge(new RowReader().wrap(row.toBytes()).text(1), index.count(entry), Long::sum);
        }
        return rows;
    }
}
