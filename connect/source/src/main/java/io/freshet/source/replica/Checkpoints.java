package io.freshet.source.replica;

import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.disk.Inheritance;
import io.freshet.source.state.Database;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.state.DatabaseLoader;
import io.freshet.storage.Storage;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a replica's checkpoints, which bound its restart, and trims the log that is no longer wanted or needed. */
final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
    private static final Codec<Preface> PREFACES = Codec.of(Preface.class);
    private static final int SEGMENT_BYTES = 16 << 20;
    private static final long NO_CHECKPOINT = -1;
    private static final String PART = "replica";

    /** A checkpoint's first piece. The others are a {@link DatabaseImage}. */
    record Preface(List<ReplicaLog.Mark> marks) {}

    private final Env env;
    private final Storage storage;
    private final ReplicaLog log;
    private final CheckpointLog files;
    private final Retention retention;
    private final long leastLogBytes;
    /** A restart needs the log after this. */
    private long savedSequence;

    private long logBytesAtLast;
    private boolean isWanted;
    private @Nullable Writer writer;

    Checkpoints(Env env, Storage storage, ReplicaLog log) {
        this.storage = storage;
        this.env = env;
        this.log = log;
        this.files = new CheckpointLog(env, "checkpoints", SEGMENT_BYTES);
        this.retention = new Retention(env, log);
        this.leastLogBytes = env.config().get(ClusterSetting.SOURCE_REPLICA_CHECKPOINT_BYTES);
        storage.whenShrunk(() -> isWanted = true);
        storage.whenFiled(() ->
                isWanted |= log.bytesAdded() - logBytesAtLast >= leastLogBytes / CheckpointLog.TIMES_SOONER_IF_CHEAP);
    }

    /** Gives the latest checkpoint's database and the log's marks up to it, or an empty database if there is none. */
    void load(BiConsumer<Database, List<ReplicaLog.Mark>> done) {
        files.load(() -> {
            if (files.latest() == null) {
                Inheritance.settle(env.disk(), PART);
                startEmpty(done);
            } else {
                new Reader().read(done);
            }
        });
    }

    /** Whether the tables that were loaded may be a copy that an earlier release made from a snapshot which lost rows. */
    boolean areSuspect() {
        return Inheritance.isPending(env.disk(), PART);
    }

    /** The database was replaced, so no checkpoint so far leads to it. */
    void invalidate() {
        savedSequence = NO_CHECKPOINT;
        if (writer != null) {
            writer.obsolete = true;
        }
    }

    /** Trims the log, and starts a checkpoint if that needs one or the log has grown enough. */
    void keepUp(Database database) {
        keepUp(database, Long.MAX_VALUE);
    }

    /** The same, while readers need the log after a position. */
    void keepUp(Database database, long neededAfter) {
        ReplicaLog.Mark start = retention.firstWanted(database.point().sequence(), neededAfter);
        boolean inTheWay = start.sequence() > savedSequence;
        if (savedSequence != NO_CHECKPOINT) {
            log.discardUpTo(Math.min(start.sequence(), savedSequence));
        }
        long grown = log.bytesAdded() - logBytesAtLast;
        if (writer == null
                && (inTheWay || isWanted || grown >= files.logBytesDue(leastLogBytes, database.isBeingCopied()))) {
            logBytesAtLast = log.bytesAdded();
            isWanted = false;
            Writer started = new Writer(new DatabaseImage(database, DatabaseImage.Purpose.CHECKPOINT));
            writer = started;
            // The log must reach the checkpoint on disk, or a restart would have to throw its past away.
            files.addMaps(storage, started.image.maps(), () -> log.sync(started::writeNext));
        }
    }

    private void startEmpty(BiConsumer<Database, List<ReplicaLog.Mark>> done) {
        Database empty = Replica.emptyDatabase(env);
        done.accept(empty, List.of(new ReplicaLog.Mark(0, empty.point().head(), log.nowMicros(), null)));
    }

    private final class Reader {
        private final DatabaseLoader loader = new DatabaseLoader(Database.Use.REPLICA);
        private @Nullable Preface preface;

        void read(BiConsumer<Database, List<ReplicaLog.Mark>> done) {
            Runnable unwatch = storage.watch(loader);
            loader.open(files.takeMaps());
            files.readAll(storage, this::accept, sound -> {
                if (sound) {
                    Database database = loader.finish();
                    savedSequence = database.point().sequence();
                    done.accept(database, Check.notNull(preface, "the preface").marks());
                } else {
                    LOG.warn("The checkpoint is damaged, so its contents will be fetched again. Check the disk.");
                    startEmpty(done);
                }
                unwatch.run();
            });
        }

        private void accept(byte[] piece) {
            if (preface == null) {
                preface = PREFACES.decode(piece);
            } else {
                loader.accept(piece);
            }
        }
    }

    private final class Writer {
        private final DatabaseImage image;
        private boolean obsolete;

        Writer(DatabaseImage image) {
            this.image = image;
            files.add(PREFACES.encode(new Preface(log.marks().stream()
                    .filter(mark -> mark.sequence() <= image.point().sequence())
                    .toList())));
        }

        void writeNext() {
            if (obsolete) {
                files.abandon(() -> writer = null);
            } else {
                env.<byte @Nullable []>offload(image::nextPiece, this::write);
            }
        }

        private void write(byte @Nullable [] piece) {
            if (piece == null) {
                files.finish(new LogPosition(0, image.point().sequence()), this::onSaved);
                return;
            }
            files.add(piece);
            files.pace(log.bytesAdded() - logBytesAtLast, this::writeNext);
        }

        private void onSaved() {
            savedSequence = obsolete ? NO_CHECKPOINT : image.point().sequence();
            writer = null;
            if (!obsolete) {
                Inheritance.settle(env.disk(), PART);
            }
        }
    }
}
