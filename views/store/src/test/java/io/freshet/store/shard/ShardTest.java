package io.freshet.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.Tombstones;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.store.ViewRef;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.LogEntry;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ShardHandover;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.shard.Lineage.Transition;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of a shard. The shard goes through a checkpoint after every command, so that is tested throughout. */
class ShardTest {
    private static final long A = 1;
    private static final long B = 2;
    private static final Result APPLIED = new Result.Applied();
    private static final Result ALREADY = new Result.AlreadyApplied();
    private static final ShardListener NOBODY = new ShardListener() {
        @Override
        public void onStep(AppliedStep step) {}

        @Override
        public void onRegrouped(Collection<StoredView> views) {}
    };

    private History.Limits limits =
            new History.Limits(1 << 20, Duration.ofSeconds(100), Duration.ofSeconds(2), 1 << 20);
    private Shard shard = new Shard(limits, NOBODY);
    private FencingToken token;

    @BeforeEach
    void fillBothViewsAtTen() {
        apply(new Command.Declare(
                1, List.of(new ViewRef(A, "a", null), new ViewRef(B, "b", null)), List.of(), Command.Moves.NONE));
        token = acquire(null, A, B);
        assertThat(apply(new Command.Apply(token, 0, at(10), true, 0, 1, List.of(delta(A, 1, 2), delta(B, 5)))))
                .isEqualTo(APPLIED);
    }

    @Test
    void aFillThatCorrectsAViewAtItsFrontierEndsItsHistory() {
        step(token, 10, 11, delta(A, 3));
        Frontier frontier = at(11).frontier();
        Moment later = new Moment(12, at(12).timeMicros(), at(12).tickMicros(), frontier);
        assertThat(apply(new Command.Apply(token, 11, later, true, 0, 1, List.of(delta(A, 1, 2, 4), delta(B, 5)))))
                .isEqualTo(APPLIED);

        assertThat(changesSince(A, 10)).isNull();
        assertThat(shard.directory().tombstones("a").cover(frontier)).isTrue();
        assertThat(hasOnlyRowsAt(A, 11)).isFalse();
        assertThat(changesSince(B, 10)).isEmpty();
        assertThat(hasOnlyRowsAt(B, 11)).isTrue();
    }

    @Test
    void rowsThatWereLostAndFilledAgainMayNotBeThoseThatWereShown() {
        apply(new Command.Reopen(List.of("lost"), 19, null, Map.of(A, at(20).frontier(), B, at(10).frontier())));
        assertThat(hasOnlyRowsAt(A, 20)).isFalse();
        assertThat(hasOnlyRowsAt(A, 21)).isTrue();
        assertThat(hasOnlyRowsAt(B, 10)).isTrue();
    }

    @Test
    void aStepMovesEveryViewOfItsLeaseOnce() {
        assertThat(step(token, 10, 11, delta(A, -1, 3))).isEqualTo(APPLIED);
        assertThat(step(token, 10, 11, delta(A, -1, 3))).isEqualTo(ALREADY);

        assertView(A, 11, 2, 3);
        assertView(B, 11, 5);
    }

    @Test
    void aStepFromAnotherVersionIsRefused() {
        assertThat(step(token, 11, 12, delta(A, 3))).isEqualTo(new Result.OutOfOrder(10, 0));
        assertThat(step(token, 9, 12, delta(A, 3))).isEqualTo(new Result.OutOfOrder(10, 0));
        assertView(A, 10, 1, 2);
    }

    @Test
    void aStaleTokenIsRefusedThoughItsStepIsTheNextOne() {
        FencingToken next = acquire(token, A, B);

        assertThat(next.value()).isGreaterThan(token.value());
        assertThat(step(token, 10, 11, delta(A, 3))).isEqualTo(new Result.Fenced());
        assertView(A, 10, 1, 2);
    }

    @Test
    void aHolderMovesOnlyTheViewsThatItStillHas() {
        acquire(token, A);

        assertThat(step(token, 10, 11, delta(A, 3), delta(B, 6))).isEqualTo(APPLIED);
        assertView(A, 10, 1, 2);
        assertView(B, 11, 5, 6);
    }

    @Test
    void aClaimFailsIfTheHolderHasMovedOrChanged() {
        long progress = shard.directory().find(A).lease().holder().progress();
        step(token, 10, 11);

        for (Command.Claim claim : List.of(
                new Command.Claim(new long[] {A}, token, progress), new Command.Claim(new long[] {A}, null, null))) {
            assertThat(apply(new Command.Acquire(9, 0, List.of(claim)))).isEqualTo(new Result.Contested());
        }
    }

    @Test
    void aLeaseDoesNotExpireIfItWasUsedMeanwhile() {
        long uses = shard.directory().find(A).lease().uses();
        apply(new Command.Renew(token));
        assertThat(apply(new Command.Expire(token, uses))).isEqualTo(new Result.Contested());

        assertThat(apply(new Command.Expire(token, uses + 1))).isEqualTo(APPLIED);
        assertThat(step(token, 10, 11)).isEqualTo(new Result.Fenced());
    }

    @Test
    void aViewAheadOfItsLeaseWaitsForIt() {
        FencingToken other = acquire(token, B);
        step(other, 10, 11, delta(B, 6));
        step(other, 11, 12, delta(B, 7));
        apply(new Command.Release(other));
        FencingToken both = acquire(token, A, B);

        assertThat(step(both, 10, 13)).isEqualTo(new Result.OffSchedule("b"));
        step(both, 10, 11, delta(A, 3), delta(B, 6));
        step(both, 11, 12, delta(B, 7));
        step(both, 12, 13, delta(B, 8));
        assertView(A, 13, 1, 2, 3);
        assertView(B, 13, 5, 6, 7, 8);
        assertThat(changesSince(B, 10)).isEqualTo(Map.of(6L, 1L, 7L, 1L, 8L, 1L));
    }

    @Test
    void aFrontierNeverGoesBack() {
        Moment back = new Moment(11, 0, 0, Frontier.of("s", 9));
        assertThat(apply(new Command.Apply(token, 10, back, false, 0, 1, List.of())))
                .isInstanceOf(Result.OffSchedule.class);
    }

    @Test
    void aNegativeCountRefusesTheWholeStep() {
        assertThat(step(token, 10, 11, delta(A, 3), delta(B, -6))).isEqualTo(new Result.NegativeCount("b"));
        piece(token, false, 0, 2, delta(A, 3));
        assertThat(piece(token, false, 1, 2, delta(B, -6))).isEqualTo(new Result.NegativeCount("b"));

        assertView(A, 10, 1, 2);
        assertView(B, 10, 5);
    }

    @Test
    void aStagedStepAppearsWithItsLastPieceAndOnlyIfNoneIsMissing() {
        assertThat(piece(token, false, 0, 3, delta(A, -1, -9))).isEqualTo(APPLIED);
        assertThat(piece(token, false, 0, 3, delta(A, -1, -9))).isEqualTo(ALREADY);
        assertThat(piece(token, false, 2, 3, delta(A, 4))).isEqualTo(new Result.OutOfOrder(10, 1));
        piece(token, false, 1, 3, delta(A, 9));
        assertView(A, 10, 1, 2);

        piece(token, false, 2, 3, delta(A, 4));
        assertView(A, 20, 2, 4);
    }

    @Test
    void twoHoldersPiecesNeverMix() {
        piece(token, false, 0, 2, delta(A, 3));
        FencingToken next = acquire(token, A, B);

        assertThat(piece(next, false, 1, 2, delta(A, 4))).isEqualTo(new Result.OutOfOrder(10, 0));
        piece(next, false, 0, 2, delta(A, 7));
        piece(next, false, 1, 2, delta(A, 8));
        assertView(A, 20, 1, 2, 7, 8);
    }

    @Test
    void aReplacementIsKeptAsTheDifference() {
        FencingToken next = acquire(token, A, B);
        piece(next, true, 0, 2, delta(A, 2));
        piece(next, true, 1, 2, delta(A, 3));

        assertView(A, 20, 2, 3);
        assertView(B, 20);
        assertThat(changesSince(A, 10)).isEqualTo(Map.of(1L, -1L, 3L, 1L));
        assertThat(changesSince(B, 10)).isEqualTo(Map.of(5L, -1L));
        assertThat(changesSince(A, 15)).isNull();
    }

    @Test
    void historyIsBoundedByAgeAndThenByBytes() {
        for (long seq = 10; seq < 200; seq++) {
            step(token, seq, seq + 1, delta(A, seq));
        }
        assertThat(changesSince(A, 100)).hasSize(100);
        assertThat(changesSince(A, 99)).isNull();

        limits = new History.Limits(1, limits.maxAge(), limits.minAge(), limits.maxStepBytes());
        step(token, 200, 201);
        assertThat(changesSince(A, 199)).hasSize(1);
        assertThat(changesSince(A, 198)).isNull();
    }

    @Test
    void aCheckpointHoldsOnlyTheNewestQuarterOfTheAllowedHistory() {
        limits = new History.Limits(40_000, limits.maxAge(), limits.minAge(), limits.maxStepBytes());
        for (long seq = 10; seq < 60; seq++) {
            step(token, seq, seq + 1, delta(A, seq));
        }

        assertThat(shard.history().byteSize()).isBetween(9_000L, 10_000L);
        for (long version = 10; version < 60; version++) {
            Map<Long, Long> changes = changesSince(A, version);
            assertThat(changes == null ? version < 45 : changes.size() == 60 - version)
                    .as("since %d", version)
                    .isTrue();
        }
    }

    @Test
    void aDropLeavesATombstoneAndAnOldCatalogCannotUndoIt() {
        apply(new Command.Declare(3, List.of(new ViewRef(B, "b", null)), List.of(), Command.Moves.NONE));
        assertThat(apply(new Command.Declare(2, List.of(new ViewRef(A, "a", null)), List.of(), Command.Moves.NONE)))
                .isEqualTo(ALREADY);

        assertThat(shard.directory().wasDropped(A)).isTrue();
        assertThat(shard.directory().tombstones("a").frontiers()).containsExactly(at(10).frontier());
        assertThat(step(token, 10, 11, delta(A, 3), delta(B, 6))).isEqualTo(APPLIED);
        assertView(B, 11, 5, 6);
    }

    @Test
    void aDroppedSourceTakesItsTombstonesAlongButNotItsSuccessors() {
        Map<String, Command.DroppedSource> dropped = droppedAt(at(10).frontier());
        apply(new Command.Declare(
                3, List.of(new ViewRef(B, "b", null)), List.of(), Command.Moves.NONE, null, null, dropped));
        apply(new Command.Declare(4, List.of(), List.of(), Command.Moves.NONE, null, null, dropped));

        assertThat(shard.directory().tombstones("a").frontiers()).isEmpty();
        assertThat(shard.directory().tombstones("b").frontiers()).containsExactly(at(10).frontier());
    }

    @Test
    void itLeavesThoseOfAnEarlierSourceThatGotFurther() {
        apply(new Command.Declare(
                3, List.of(), List.of(), Command.Moves.NONE, null, null, droppedAt(at(9).frontier())));

        assertThat(shard.directory().tombstones("a").frontiers()).containsExactly(at(10).frontier());
    }

    private static Map<String, Command.DroppedSource> droppedAt(Frontier last) {
        String source = last.sources().getFirst();
        return Map.of(source, new Command.DroppedSource(3, last.position(source)));
    }

    @Test
    void aViewThatMovesAwayIsNotDroppedAndSaysHowFarItGot() {
        step(token, 10, 11);
        apply(new Command.Declare(
                1, List.of(new ViewRef(B, "b", null)), List.of(), new Command.Moves(2, new long[0], new long[] {A})));

        assertThat(shard.directory().find(A)).isNull();
        assertThat(shard.directory().wasDropped(A)).isFalse();
        assertThat(shard.directory().legacy().tombstones()).isEmpty();
        assertThat(shard.directory().legacy().departures())
                .containsExactly(new ShardHandover.Departure(new ViewRef(A, "a", null), 11, at(11).frontier()));
        assertThat(apply(new Command.Declare(2, List.of(new ViewRef(A, "a", null)), List.of(), Command.Moves.NONE)))
                .isEqualTo(ALREADY);
    }

    @Test
    void aViewThatArrivesIsShownOnlyOnceItIsAsNewAsItsOldHomeLeftIt() {
        List<ViewRef> both = List.of(new ViewRef(A, "a", null), new ViewRef(B, "b", null));
        apply(new Command.Declare(1, both, List.of(), new Command.Moves(2, new long[] {A}, new long[0])));
        assertThat(shard.published(shard.directory().find(A))).isNull();

        List<ShardHandover.Departure> departures = List.of(
                new ShardHandover.Departure(new ViewRef(A, "a", null), 12, at(12).frontier()),
                new ShardHandover.Departure(new ViewRef(3, "dropped_meanwhile", null), 12, at(12).frontier()));
        ShardHandover legacy =
                new ShardHandover(departures, new TreeMap<>(Map.of("a", Tombstones.NONE.with(at(4).frontier()))));
        assertThat(apply(new Command.Inherit(1, legacy))).isEqualTo(new Result.Contested());
        assertThat(apply(new Command.Inherit(2, legacy))).isEqualTo(APPLIED);
        apply(new Command.Declare(1, both, List.of(), new Command.Moves(3, new long[0], new long[0])));

        step(token, 10, 11);
        assertThat(shard.published(shard.directory().find(A))).isNull();
        step(token, 11, 12);
        assertThat(shard.published(shard.directory().find(A))).isEqualTo(at(12));
        assertThat(shard.directory().tombstones("a").frontiers()).containsExactly(at(4).frontier());
        assertThat(shard.directory().tombstones("dropped_meanwhile").frontiers())
                .containsExactly(at(12).frontier());
    }

    @Test
    void reopeningEndsLeasesSkipsTokensAndHidesOldVersions() {
        apply(new Command.Reopen(List.of("restore"), 11));
        assertThat(step(token, 10, 11)).isEqualTo(new Result.Fenced());
        FencingToken next = acquire(null, A);
        assertThat(next.value()).isGreaterThan(1_000_000);

        step(next, 10, 11);
        assertThat(shard.published(shard.directory().find(A))).isNull();
        assertThat(apply(new Command.Reopen(List.of("restore"), 50))).isEqualTo(ALREADY);
        step(next, 11, 12);
        assertThat(shard.published(shard.directory().find(A))).isEqualTo(at(12));
    }

    private Result apply(Command command) {
        Result result = shard.apply(LogEntry.decode(LogEntry.encode(command)));
        ShardCheckpoint checkpoint = new ShardCheckpoint(shard);
        ShardLoader loader = new ShardLoader(limits, NOBODY);
        for (byte[] piece = checkpoint.nextPiece(); piece != null; piece = checkpoint.nextPiece()) {
            loader.accept(piece);
        }
        shard = loader.shard();
        return result;
    }

    private FencingToken acquire(FencingToken from, long... views) {
        Result result = apply(new Command.Acquire(7, 0, List.of(new Command.Claim(views, from, null))));
        return ((Result.Granted) result).token();
    }

    private Result step(FencingToken under, long from, long to, ViewDelta... deltas) {
        return apply(new Command.Apply(under, from, at(to), false, 0, 1, List.of(deltas)));
    }

    private Result piece(FencingToken under, boolean replace, int index, int count, ViewDelta delta) {
        return apply(new Command.Apply(under, 10, at(20), replace, index, count, List.of(delta)));
    }

    private boolean hasOnlyRowsAt(long view, long version) {
        return shard.directory()
                .hasOnlyRowsAt(shard.directory().find(view), at(version).frontier());
    }

    private void assertView(long id, long version, long... rows) {
        StoredView view = shard.directory().find(id);
        assertThat(view.moment()).isEqualTo(at(version));
        assertThat(sum(view.snapshot().toList()))
                .isEqualTo(sum(List.of(delta(id, rows).rows())));
    }

    private Map<Long, Long> changesSince(long view, long version) {
        List<Transition> path =
                shard.directory().find(view).lineage().backTo(at -> at.seq() == version, at -> at.seq() < version);
        return path == null
                ? null
                : sum(path.stream()
                        .flatMap(transition -> transition.step().changesOf(view).stream())
                        .toList());
    }

    /** One moment a second, on a wall clock that leaps. */
    private static Moment at(long seq) {
        return new Moment(seq, seq << 40, seq * 1_000_000, Frontier.of("s", seq));
    }

    /** Rows of one number, where -n removes n. */
    private static ViewDelta delta(long view, long... rows) {
        RowBatch.Builder batch = RowBatch.builder();
        Arrays.stream(rows).forEach(row -> batch.add(Long.signum(row), new RowBuilder().addWord(Math.abs(row))));
        return new ViewDelta(view, batch.build());
    }

    private static Map<Long, Long> sum(List<RowBatch> batches) {
        Map<Long, Long> sum = new TreeMap<>();
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                sum.merge(new RowReader().wrap(row).word(0), row.diff(), Long::sum);
            }
        }
        return sum;
    }
}
