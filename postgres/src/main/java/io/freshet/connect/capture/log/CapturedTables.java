package io.freshet.connect.capture.log;

import io.freshet.connect.api.Mark;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Standing;
import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.Restore;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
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
        record V1(Standing standing) implements Preface {}
    }

    private static final LogPoint START = new LogPoint(0, 0, 0);

    private final EntryWindow window;
    private final Housekeeper housekeeper;
    private Database database = new Database(Database.Use.REPLICA, START);
    private Resolver resolver = new Resolver(database, Map.of());
    private long lastCommit;
    private @Nullable Origin origin;
    private @Nullable String invalid;
    private @Nullable Long misfitTable;
    private @Nullable Mark mark;
    private @Nullable String stop;

    CapturedTables(Env env, Storage storage) {
        this.window = EntryWindow.ofVoter(env);
        this.housekeeper = new Housekeeper(env, storage, () -> database);
    }

    Database database() {
        return database;
    }

    EntryWindow window() {
        return window;
    }

    Standing standing() {
        return new Standing(
                database.point().head(), lastCommit, origin, invalid, resolver.widestRows(), misfitTable, mark, stop);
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
        Deque<byte[]> preface = new ArrayDeque<>(List.of(Preface.CODEC.encode(new Preface.V1(standing()))));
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
        install(new Database(Database.Use.REPLICA, START), Standing.EMPTY);
        DatabaseLoader loader = new DatabaseLoader(Database.Use.REPLICA);
        return new Restore() {
            private @Nullable Standing standing;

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
                if (standing != null) {
                    loader.accept(piece);
                } else if (Preface.CODEC.decode(piece) instanceof Preface.V1(Standing saved)) {
                    standing = saved;
                }
            }

            @Override
            public void finish() {
                install(loader.finish(), Check.notNull(standing, "the checkpoint's preface"));
                // The latest entries would have those rows too.
                if (!resolver.shortenOvergrownRows()) {
                    loader.restore(window);
                }
            }
        };
    }

    private @Nullable LogEntry entryOf(Command command) {
        return switch (command) {
            case Command.Commits _, Command.Piece _, Command.Seal _, Command.Follow _, Command.Fill _
            when invalid != null -> null;
            case Command.Commits commits -> {
                LogEntry.SparseCommits entry = resolver.commit(commits);
                int count = entry.positions().length;
                lastCommit = count == 0 ? lastCommit : entry.positions()[count - 1];
                mark = commits.mark() == null || resolver.misfit() != null ? mark : commits.mark();
                yield noteMisfit(entry);
            }
            case Command.Piece piece -> noteMisfit(resolver.piece(piece.edits()));
            case Command.Fill fill -> database.defines(fill.tableId()) ? noteMisfit(resolver.fill(fill.edits())) : null;
            case Command.Load load -> resolver.load(load.edits());
            case Command.Sweep sweep -> resolver.sweep(sweep);
            case Command.Seal seal -> {
                mark = seal.mark();
                yield seal(seal.position());
            }
            case Command.Replace replace -> {
                origin = replace.origin();
                invalid = null;
                misfitTable = null;
                mark = null;
                stop = null;
                yield seal(replace.position());
            }
            case Command.Discard _ -> new LogEntry.Discard();
            case Command.Define define -> {
                resolver.define(define.table().id());
                yield new LogEntry.Define(define.table());
            }
            case Command.Forget(long tableId) -> {
                resolver.forget(tableId);
                yield new LogEntry.Forget(tableId);
            }
            case Command.Resume resume -> {
                origin = resume.origin();
                invalid = misfitTable == null ? invalid : null;
                misfitTable = null;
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
                origin = follow.origin();
                yield null;
            }
            case Command.Invalidate invalidate -> {
                invalid = invalidate.reason();
                misfitTable = null;
                yield null;
            }
        };
    }

    private LogEntry noteMisfit(LogEntry entry) {
        misfitTable = resolver.misfit();
        invalid = misfitTable == null
                ? null
                : "a change to " + database.table(misfitTable) + " does not fit the rows that were copied";
        return entry;
    }

    private LogEntry seal(long position) {
        lastCommit = position;
        return database.firstPiece() == 0
                ? new LogEntry.SparseCommits(new long[0], new int[0], new byte[0], position)
                : new LogEntry.SparseSeal(database.firstPiece(), position);
    }

    private void install(Database restored, Standing standing) {
        database = restored;
        resolver = new Resolver(restored, standing.widestRows());
        lastCommit = standing.lastCommit();
        origin = standing.origin();
        invalid = standing.invalid();
        misfitTable = standing.misfitTable();
        mark = standing.mark();
        stop = standing.stop();
        window.reset(restored.point());
        housekeeper.wake();
    }
}
