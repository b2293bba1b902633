package io.freshet.source;

import io.freshet.consensus.Bookmark;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.client.PrimaryProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Asks a source's primary where it stands. The two rounds that find a real moment are made of these questions. */
public interface SourceProbe {
    /** How long one {@link #deferSeal} lasts. */
    Duration SEAL_DELAY = Duration.ofSeconds(3);

    /** A probe for one loop. It connects at once, and follows the primary by itself. */
    static SourceProbe connect(Env env, String source) {
        return new PrimaryProbe(env, source);
    }

    /**
     * Round one: reads the last acknowledged position, which is committed, and holds back the acknowledgement of later
     * ones. Attempts may overlap. The callback never runs if the primary is missing or silent, so the caller needs a
     * timeout of its own.
     *
     * @param hold how long until the primary lets the hold go by itself
     */
    Attempt begin(Duration hold, LongConsumer position);

    /** Has the primary tell of each position that it acknowledges, for {@link Attempt#useLastTold}. Ask before each attempt that may want it. */
    default void watchHead() {}

    /**
     * Reads the head, confirmed with the quorum. It is at least every position acknowledged before this call. The
     * callback runs once, within the timeout, and gets nothing if no primary answered.
     */
    void summarize(Duration timeout, Consumer<Optional<Summary>> callback);

    /**
     * Has the source free the rows of a table that the catalog has dropped, and refuse it from then on. The callback runs
     * once that is committed, or never if the primary is missing or changes. A source that only follows its tables has
     * nothing to do.
     */
    default void free(long tableId, Runnable done) {
        done.run();
    }

    /**
     * For the controller alone. From now on the source goes on only with a log that leads through this place, or with any if
     * it is null. One whose voters have mostly restarted waits to hear this.
     */
    default void requireHistory(@Nullable Bookmark bookmark) {}

    /** A place in a built-in source's log at or after every position given so far. */
    default @Nullable Bookmark bookmark() {
        return null;
    }

    /** Whether the source has lost commits up to the {@link #bookmark}, so that their positions mean something else now. */
    default boolean hasForgotten() {
        return false;
    }

    /**
     * Hears, a few times a second, of each table that has been {@linkplain Operation.Fence fenced} or tentative for too
     * long. The definition is the source's. A source that only follows its tables has no fences.
     */
    default void onOverdueFence(Consumer<TableDef> listener) {}

    /** Tells the source, if it has a primary, of a definition that the catalog has. */
    default void announce(TableDef table) {}

    /** For the controller alone. Passes the order on, if the source has a leader that can take it now. */
    default void expire(ExpiryOrder order) {}

    /**
     * For the controller alone. Hears of the big transactions that views should compute ahead, oldest first: at each change, ten times a
     * second while there are any, and as none when the primary is lost. The seal of each waits a second for {@link #deferSeal} or {@link
     * #releaseSeal}.
     */
    default void watchBigTransactions(Consumer<List<BigTransaction>> listener) {}

    /** Has the transaction's seal wait for {@link #SEAL_DELAY} from now, within the source's own bound. */
    default void deferSeal(BigTransaction.Id id) {}

    /** Lets the transaction commit as soon as it is logged. Later holds are ignored. */
    default void releaseSeal(BigTransaction.Id id) {}

    /** The views that compute a transaction ahead have all its pieces up to this sequence number. An upstream's job may be waiting for that. */
    default void noteComputed(BigTransaction.Id id, long through) {}

    /** Whether a primary has been heard from in the last 300 ms or so. If not, an attempt is futile. */
    boolean isResponsive();

    /** Whether its verdicts will come, however late, unless something fails. */
    default boolean isBeingRead() {
        return false;
    }

    /** What keeps the source's moments late or away, if the probe knows better than that its primary is silent. */
    default @Nullable String trouble() {
        return null;
    }

    /** What would keep the source from moving between the rounds, if it has been and something would. */
    default @Nullable String remedy() {
        return null;
    }

    /**
     * Whether its parts have no common order, so that it stands at no position. Its verdict then has all that was there before round one, and
     * nothing that was sent after it. It is read by itself, and joins the moments that others have later.
     */
    default boolean isCausal() {
        return false;
    }

    /** Whether a hold makes the source's commits wait, and not only their acknowledgements. */
    default boolean holdStopsCommits() {
        return false;
    }

    /** Says that such a hold will be asked for in a few milliseconds. */
    default void expectHold() {}

    /**
     * Whether one reading gives a position at which the source stood just then. Taken between the others' rounds, it is the instant
     * of the moment, so one such source in each attempt needs neither a hold nor luck.
     */
    default boolean canBeTheInstant() {
        return false;
    }

    /** If its hold stops commits, and it can be read as the instant instead: its transactions a second. Otherwise 0. */
    default long transactionRate() {
        return 0;
    }

    /** Disconnects for good. No callback runs after this. */
    void close();

    /** One source's part in one attempt to find a moment. It ends with {@link #confirm}'s callback or is abandoned. */
    interface Attempt {
        /**
         * Ends round one without its answer, if the primary has told of an earlier reading. That is as safe, since round two shows whether
         * it still held. It does if the primary has been paused since.
         */
        default OptionalLong useLastTold() {
            return OptionalLong.empty();
        }

        /**
         * Round two, to be sent only when round one has been answered by every source: releases the hold, and asks
         * whether anything later has been acknowledged or made visible. The callback never runs if the primary stays silent,
         * and runs again only after {@link Verdict.Deferred}.
         */
        void confirm(Consumer<Verdict> verdict);

        /** The same for a source that {@link #canBeTheInstant} or has a {@link #transactionRate}, and was asked round one only when all others had answered it. */
        default void confirmAsTheInstant(Consumer<Verdict> verdict) {
            confirm(verdict);
        }

        /** Releases the hold. No callback runs after this. It may be called at any time, and more than once. */
        void abandon();
    }

    /** The answer to round two. */
    sealed interface Verdict {
        /** Nothing later had been acknowledged when round two arrived, and the primary had not been deposed. */
        @Tag(1)
        record Stood() implements Verdict {}

        /** The source may have moved. */
        @Tag(2)
        record Moved() implements Verdict {}

        /** The source has moved. The position holds all that it had acknowledged, and is a moment of it alone. */
        @Tag(3)
        record MovedTo(long position) implements Verdict {}

        /**
         * The source is no longer held, and the verdict follows once its log has been read that far.
         *
         * @param held whether the attempt delayed its commits
         * @param doubtful whether it has probably moved
         */
        @Tag(4)
        record Deferred(boolean held, boolean doubtful) implements Verdict {}

        /** As {@link Stood}, and this is the position, whatever round one gave. */
        @Tag(5)
        record StoodAt(long position) implements Verdict {}

        static Verdict of(boolean stood) {
            return stood ? new Stood() : new Moved();
        }
    }

    /**
     * A source at its head.
     *
     * @param rowCounts the rows of each table, by its id; an unlisted table has none
     * @param quietSince for some tables, a position after which their rows have not changed
     */
    record Summary(long head, Map<Long, Long> rowCounts, Map<Long, Long> quietSince) {
        public Summary(long head, Map<Long, Long> rowCounts) {
            this(head, rowCounts, Map.of());
        }

        public boolean mayHaveChangedAfter(long position, long tableId) {
            return Math.min(head, quietSince.getOrDefault(tableId, head)) > position;
        }
    }
}
