package io.freshet.capture.log;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Standing;
import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.Restore;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.BulkLoad;
import io.freshet.source.state.Database;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.state.DatabaseLoader;
import io.freshet.source.state.Housekeeper;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state that the voters replicate: a copy of the published tables, and the latest entries that led to it. */
final class CapturedTables {
    /** A checkpoint's first piece. The others are a {@link DatabaseImage}. Each version is a case of its own. */
    private sealed interface Preface {
        Codec<Preface> CODEC = Codec.of(Preface.class);

        @Tag(1)
        record V1(EarlierStanding standing) implements Preface {}

        @Tag(2)
        record V2(
                Standing standing,
                Revision.Snapshot snapshot,
                long soundFrom,
                List<PartCopy> copies,
                @Nullable Long spoiled)
                implements Preface {}
    }

    /** A {@link Standing} up to format 4. */
    private record EarlierStanding(
            long head,
            long lastCommit,
            @Nullable EarlierOrigin origin,
            @Nullable String invalid,
            Map<Long, Integer> widestRows,
            @Nullable Long misfitTable,
            @Nullable Cursor cursor,
            @Nullable String stop) {
        Preface.V2 converted() {
            return new Preface.V2(
                    new Standing(
                            head,
                            lastCommit,
                            origin == null ? null : origin.converted(),
                            invalid,
                            widestRows,
                            misfitTable,
                            cursor,
                            stop),
                    Revision.Snapshot.NONE,
                    origin == null ? 0 : origin.describedAt(),
                    List.of(),
                    null);
        }
    }

    private static final LogPoint START = new LogPoint(0, 0, 0);

    private final Pool pool;
    private final BulkLoad bulkLoad;
    private final EntryWindow window;
    private final Housekeeper housekeeper;
    private final PartCopies copies = new PartCopies();
    private Database database = new Database(Database.Use.REPLICA, START);
    private Resolver resolver = new Resolver(database, copies, Map.of(), null);
    private Revision.Snapshot snapshot = Revision.Snapshot.NONE;
    private long soundFrom;
    private long lastCommit;
    private @Nullable Origin origin;
    private @Nullable String invalid;
    private @Nullable Long misfitTable;
    private @Nullable Cursor cursor;
    private @Nullable String stop;

    CapturedTables(Env env, Storage storage) {
        this.pool = env.pool();
        this.bulkLoad = new BulkLoad(pool, storage);
        this.window = EntryWindow.ofVoter(env);
        this.housekeeper = new Housekeeper(env, storage, () -> database);
    }

    Database database() {
        return database;
    }

    Housekeeper housekeeper() {
        return housekeeper;
    }

    EntryWindow window() {
        return window;
    }

    Standing standing() {
        return new Standing(
                resolver.head(), lastCommit, origin, invalid, resolver.widestRows(), misfitTable, cursor, stop);
    }

    /** Whether a {@link Command.Discard} would change anything. */
    boolean isInTransaction() {
        return resolver.spoiled() != null || database.hasStaged();
    }

    boolean isCopying() {
        return !copies.isEmpty();
    }

    List<PartCopy> copies() {
        return copies.all();
    }

    Revision.Snapshot snapshot() {
        return snapshot;
    }

    /** See {@link Revision#soundFrom}. */
    long soundFrom() {
        return soundFrom;
    }

    /** Whether every table that can be read is as the upstream had it at the head. */
    boolean isSettled() {
        return snapshot == Revision.Snapshot.NONE && !copies.anyBeside();
    }

    /** Applies a command, and gives the entry that replicas get for it, if any. */
    @Nullable
    LogEntry apply(Command command, byte[] encoded) {
        LogEntry entry = entryOf(command);
        if (entry != null) {
            LogPoint before = database.point();
            CommittedEntry committed = new CommittedEntry(before.lineage(), before.after(entry, encoded), entry);
            Check.that(committed.point().head() >= before.head(), "the head went back from %d", before.head());
            window.add(committed);
            database.applyOwn(committed);
            housekeeper.onApplied(entry);
        }
        return entry;
    }

    Checkpoint checkpoint() {
        DatabaseImage image = new DatabaseImage(database, DatabaseImage.Purpose.CHECKPOINT).after(window);
        Deque<byte[]> preface = new ArrayDeque<>(List.of(Preface.CODEC.encode(
                new Preface.V2(standing(), snapshot, soundFrom, copies.all(), resolver.spoiled()))));
        return new Checkpoint() {
            @Override
            public byte @Nullable [] nextPiece() {
                return preface.isEmpty() ? image.nextPiece() : preface.remove();
            }

            @Override
            public List<DiskMap> maps() {
                return image.maps();
            }

            @Override
            public boolean isThreadSafe() {
                return true;
            }
        };
    }

    Restore restore() {
        // The old tables go first, so that the heap need not hold both.
        install(
                new Database(Database.Use.REPLICA, START),
                new Preface.V2(Standing.EMPTY, Revision.Snapshot.NONE, 0, List.of(), null));
        DatabaseLoader loader = new DatabaseLoader(Database.Use.REPLICA);
        return new Restore() {
            private Preface.@Nullable V2 preface;

            @Override
            public void open(List<DiskMap> maps) {
                loader.open(maps);
            }

            @Override
            public void forEachMap(Consumer<SpillingMap> visitor) {
                loader.forEachMap(visitor);
            }

            @Override
            public void accept(byte[] piece) {
                if (preface != null) {
                    loader.accept(piece);
                } else {
                    preface = switch (Preface.CODEC.decode(piece)) {
                        case Preface.V1(EarlierStanding earlier) -> earlier.converted();
                        case Preface.V2 saved -> saved;
                    };
                }
            }

            @Override
            public void finish() {
                install(loader.finish(), Check.notNull(preface, "the checkpoint's preface"));
                // The latest entries would have those rows too.
                if (!resolver.shortenOvergrownRows()) {
                    loader.restore(window);
                }
            }
        };
    }

    private @Nullable LogEntry entryOf(Command command) {
        return switch (command) {
            case Command.Commits _,
                    Command.Piece _,
                    Command.Draft _,
                    Command.Seal _,
                    Command.Follow _,
                    Command.Fill _,
                    Command.Settle _,
                    Command.Chunk _,
                    Command.Copied _,
                    Command.CopiedUpto _,
                    Command.Purge _,
                    Command.Merge _,
                    Command.Recopy _
            when invalid != null -> null;
            case Command.Commits commits -> {
                LogEntry.SparseCommits entry = resolver.commit(commits);
                int count = entry.positions().length;
                lastCommit = count == 0 ? lastCommit : entry.positions()[count - 1];
                cursor = commits.cursor() == null || resolver.misfit() != null ? cursor : commits.cursor();
                yield noteMisfit(
                        commits.marksSpoiling() != null && resolver.spoiled() != null ? entry.spoilingPieces() : entry);
            }
            case Command.Piece piece -> noteMisfit(resolver.piece(piece.edits(), pool));
            case Command.Draft draft -> resolver.draft(draft.edits(), pool);
            case Command.Fill fill -> database.defines(fill.tableId()) ? noteMisfit(resolver.fill(fill.edits())) : null;
            case Command.Load load -> resolver.load(load.edits(), pool);
            case Command.Sweep sweep -> resolver.sweep(sweep);
            case Command.Seal _
            when resolver.spoiled() != null -> {
                blame(resolver.spoiled());
                yield resolver.discard();
            }
            case Command.Seal seal -> {
                cursor = seal.cursor();
                yield seal(seal.position());
            }
            case Command.Replace replace -> {
                follow(replace.origin());
                yield restartAt(replace.position());
            }
            case Command.Restart restart -> {
                copies.clear();
                revise(restart.revision());
                yield restartAt(restart.position());
            }
            case Command.Revise(Revision revision, boolean mends) -> {
                if (mends) {
                    mend();
                }
                if (invalid == null) {
                    revise(revision);
                }
                yield null;
            }
            case Command.Settle(Revision revision) -> {
                Check.that(
                        database.point().head() == resolver.head(),
                        "position %d has been used",
                        database.point().head());
                revise(revision);
                yield database.firstPiece() == 0
                        ? null
                        : new LogEntry.SparseSeal(database.firstPiece(), resolver.head() + 1);
            }
            case Command.Recopy recopy -> {
                recopy(recopy.started(), recopy.ended());
                yield null;
            }
            case Command.Chunk chunk -> resolver.chunk(chunk, bulkLoad);
            case Command.Copied copied -> {
                copies.put(copies.withId(copied.copy()).after(copied));
                yield null;
            }
            case Command.CopiedUpto copied -> {
                copies.put(copies.withId(copied.copy()).after(copied));
                yield null;
            }
            case Command.Purge purge -> resolver.purge(purge, pool);
            case Command.Merge merge -> resolver.merge(merge, pool);
            case Command.Abandon _ -> {
                copies.clear();
                origin = null;
                yield null;
            }
            case Command.Discard _ -> resolver.discard();
            case Command.Define define -> {
                resolver.define(define.table().id());
                yield new LogEntry.Define(define.table());
            }
            case Command.Forget(long tableId) -> {
                resolver.forget(tableId);
                yield new LogEntry.Forget(tableId);
            }
            case Command.Resume resume -> {
                follow(resume.origin());
                mend();
                yield null;
            }
            case Command.Delivered(long sequence) -> {
                window.overflow().onDelivered(sequence);
                yield null;
            }
            case Command.Stop(String reason) -> {
                stop = reason;
                yield null;
            }
            case Command.Follow follow -> {
                follow(follow.origin());
                yield null;
            }
            case Command.Invalidate invalidate -> {
                invalid = invalidate.reason();
                misfitTable = null;
                yield null;
            }
        };
    }

    private void revise(Revision revision) {
        origin = revision.origin();
        snapshot = revision.snapshot();
        soundFrom = revision.soundFrom();
        recopy(revision.started(), revision.ended());
    }

    private void recopy(List<PartCopy> started, List<Long> ended) {
        ended.forEach(copies::remove);
        started.forEach(copies::put);
    }

    private void follow(EarlierOrigin earlier) {
        origin = earlier.converted();
        soundFrom = earlier.describedAt();
    }

    private void mend() {
        invalid = misfitTable == null ? invalid : null;
        misfitTable = null;
    }

    private LogEntry restartAt(long position) {
        invalid = null;
        misfitTable = null;
        cursor = null;
        stop = null;
        return seal(position);
    }

    private LogEntry noteMisfit(LogEntry entry) {
        blame(resolver.misfit());
        return entry;
    }

    private void blame(@Nullable Long tableId) {
        misfitTable = tableId;
        invalid = misfitTable == null
                ? null
                : "a change to " + database.table(misfitTable) + " does not fit the rows that were copied";
    }

    private LogEntry seal(long position) {
        lastCommit = position;
        return database.firstPiece() == 0
                ? new LogEntry.SparseCommits(new long[0], new int[0], new byte[0], position)
                : new LogEntry.SparseSeal(database.firstPiece(), position);
    }

    private void install(Database restored, Preface.V2 preface) {
        Standing standing = preface.standing();
        snapshot = preface.snapshot();
        soundFrom = preface.soundFrom();
        copies.clear();
        preface.copies().forEach(copies::put);
        database = restored;
        resolver = new Resolver(restored, copies, standing.widestRows(), preface.spoiled());
        lastCommit = standing.lastCommit();
        origin = standing.origin();
        invalid = standing.invalid();
        misfitTable = standing.misfitTable();
        cursor = standing.cursor();
        stop = standing.stop();
        window.reset(restored.point());
        housekeeper.wake();
    }
}
