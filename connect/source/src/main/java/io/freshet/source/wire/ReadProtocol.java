package io.freshet.source.wire;

import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.net.Protocol;
import io.freshet.source.Narrowing;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogPoint;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Between a reader's stream and a replica. Reads are answered in order. Every chunk says what is left of its read, in
 * terms that hold on every replica, so the rest can be asked of another.
 */
public final class ReadProtocol {
    public static final Protocol<Request, Reply> PROTOCOL = Protocol.of("source-read", 4, Request.class, Reply.class);

    /** The link on which a replica pushes its log to a process. It takes only {@link Follow}, {@link Await} and {@link Watch}. */
    public static final Protocol<Request, Reply> PUSH = Protocol.of("source-push", 1, Request.class, Reply.class);

    /** How often a replica shows that it is alive while a reader waits for it. */
    public static final Duration HEARTBEAT = Duration.ofMillis(50);

    private ReadProtocol() {}

    /** What a stream sends. */
    public sealed interface Request {}

    /** Sets what the link's snapshots and changes are about. */
    @Tag(1)
    public record Select(Selection selection, @Nullable Narrowing narrowing) implements Request {
        public Select(Selection selection) {
            this(selection, null);
        }
    }

    /** Asks for {@link Progress} until this position has been replayed. It replaces an earlier watch. */
    @Tag(2)
    public record Watch(long position) implements Request {}

    /** The reader has taken a chunk that did not complete its read. A replica sends only a few ahead of these. */
    @Tag(6)
    public record Took() implements Request {}

    /**
     * Asks for {@link Pushed} entries, or changes what the next ones hold.
     *
     * @param edition rises with each selection
     * @param after where the process's entries end. A replica that can't go on from there starts from where it stands.
     */
    @Tag(7)
    public record Follow(
            long edition, Selection selection, @Nullable LogPoint after) implements Request {}

    /** A request that only a replica which is far enough can answer. */
    public sealed interface Need extends Request {
        /** The position that the replica must have replayed. */
        long upto();
    }

    /**
     * Has the entries up to a position pushed as soon as it is replayed, however few they are.
     *
     * @param neededAfter the position after which the process may still read the log
     */
    @Tag(8)
    public record Await(long upto, long neededAfter) implements Need {}

    /** A read, or what is left of one. */
    public sealed interface Read extends Need {}

    /** The rows at a position, from this place in this table of the selection on. */
    @Tag(3)
    public record ReadSnapshot(long upto, int table, long place) implements Read {}

    /** The selected changes in a range, but for those among its first {@code skipped} changes. */
    @Tag(4)
    public record ReadChanges(LogRange range, long skipped) implements Read {
        @Override
        public long upto() {
            return range.upto();
        }
    }

    /** The whole rows that changed in a range. */
    @Tag(5)
    public record ReadLog(LogRange range) implements Read {
        @Override
        public long upto() {
            return range.upto();
        }
    }

    /** The next replayed entries after a sequence number, as an {@link EntryChunk}. */
    @Tag(150)
    public record ReadEntries(long upto, long after) implements Read {}

    /** Asks where a position lies among the entries, and about the big transaction that begins with this one: {@link Located}. */
    @Tag(151)
    public record Locate(long upto, long start) implements Read {}

    /**
     * The transactions in {@code (after, upto]}.
     *
     * @param afterPiece if the first is a big one, its pieces up to this sequence number are left out
     */
    public record LogRange(long after, long afterPiece, long upto) {}

    /** What a replica sends. */
    public sealed interface Reply {}

    @Tag(1)
    public record Progress(long replayed, Health health) implements Reply {}

    /**
     * Entries that the replica has replayed, each with the position that it proves, and without most of what is not selected.
     *
     * @param from where they begin. If the last ones ended elsewhere, the replica has skipped some.
     * @param edition the selection that they were cut down to
     * @param unknownTables those of it that this replica can't answer for
     */
    @Tag(6)
    public record Pushed(LogPoint from, List<CommittedEntry> entries, long edition, long[] unknownTables)
            implements Reply {
        public LogPoint end() {
            return entries.isEmpty() ? from : entries.getLast().point();
        }
    }

    /** Part of the oldest unfinished read. */
    public sealed interface Chunk extends Reply {
        /** What is left of the read, or null if this chunk completes it. */
        @Nullable
        Read rest();
    }

    @Tag(2)
    public record RowChunk(
            List<SourceReader.TableRows> rows, @Nullable Read rest) implements Chunk {}

    /** Changes, with the definitions of their tables. */
    @Tag(3)
    public record LogChunk(
            List<TableDef> tables,
            List<Logged> transactions,
            @Nullable Read rest) implements Chunk {}

    /**
     * Entries, cut down as {@link Pushed} ones are.
     *
     * @param replayed the sequence number of the last that the replica has replayed
     */
    @Tag(150)
    public record EntryChunk(List<CommittedEntry> entries, long replayed) implements Chunk {
        @Override
        public @Nullable Read rest() {
            return null;
        }
    }

    /**
     * Answers {@link Locate}.
     *
     * @param sequence a replayed entry after which the transaction that follows the position begins
     * @param hasEnded whether the replica has replayed the big transaction's seal or discard
     */
    @Tag(151)
    public record Located(long sequence, boolean hasEnded) implements Chunk {
        @Override
        public @Nullable Read rest() {
            return null;
        }
    }

    /** A transaction's changes, or some of them. */
    public record Logged(long position, byte[] changes) {}

    /** The oldest unfinished read needs entries that this replica doesn't have. It answers no later read. */
    @Tag(4)
    public record NotKept() implements Reply {}

    /** The replica can't answer the oldest unfinished read, nor any later one. The reason goes on from its name. */
    @Tag(5)
    public record Refused(String reason) implements Reply {}
}
