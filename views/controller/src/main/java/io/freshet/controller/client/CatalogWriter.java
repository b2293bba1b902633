package io.freshet.controller.client;

import io.freshet.catalog.CatalogChange;
import io.freshet.consensus.client.LeaderWriter;
import io.freshet.consensus.client.WriteRequest;
import io.freshet.consensus.write.Stamp;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One loop's way to change the catalog. A change takes effect at most once, and never late: see {@link LeaderWriter}. */
public final class CatalogWriter {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final SqlError TOO_SLOW =
            new SqlError(SqlState.CANNOT_CONNECT_NOW, "the controller did not answer in time");
    private static final SqlError TOO_BIG = new SqlError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the definitions that one transaction makes may take at most " + (CatalogWrites.MAX_CHANGE_BYTES >> 20)
                    + " MiB");
    private static final Codec<CatalogChange> CHANGES = Codec.of(CatalogChange.class);

    private final Env env;
    private final LeaderWriter<CatalogWrites.Change, CatalogWrites.Reply> leader;

    /** Connects. */
    public CatalogWriter(Env env) {
        this.env = env;
        this.leader = new LeaderWriter<>(
                env, env.config().names(Role.CONTROLLER), CatalogWrites.PROTOCOL, "the controller", PATIENCE, () -> {});
    }

    /**
     * Commits the changes atomically. A new view will hold every commit that was acknowledged before this call, if its
     * sources can be reached.
     *
     * @param known the id that the client knows the transaction by, if it has asked for one
     */
    public Commit commit(List<CatalogChange> changes, @Nullable TransactionId known) {
        return send(new Commit(changes, known, false));
    }

    /** See {@link LeaderWriter#notePause}. */
    public void notePause(long sinceNanos) {
        leader.notePause(sinceNanos);
    }

    /** Commits definitions of a backup, however big that makes the catalog. */
    Commit restore(List<CatalogChange> changes) {
        return send(new Commit(changes, null, true));
    }

    private Commit send(Commit commit) {
        if (isTooBig(commit.changes)) {
            env.execute(() -> commit.onFailure(TOO_BIG));
        } else {
            leader.send(commit);
        }
        return commit;
    }

    private static boolean isTooBig(List<CatalogChange> changes) {
        long bytes = 0;
        for (int i = 0; i < changes.size() && bytes <= CatalogWrites.MAX_CHANGE_BYTES; i++) {
            bytes += CHANGES.lengthUpTo(changes.get(i), CatalogWrites.MAX_CHANGE_BYTES);
        }
        return bytes > CatalogWrites.MAX_CHANGE_BYTES;
    }

    /** A change on its way. */
    public final class Commit extends WriteRequest<CatalogWrites.Change, CatalogWrites.Reply> {
        private final List<CatalogChange> changes;
        private final @Nullable TransactionId known;
        private final boolean isRestored;
        private final CompletableFuture<Long> version = new CompletableFuture<>();
        private final Timer timeout = env.schedule(PATIENCE, () -> cancel(TOO_SLOW));

        private List<String> unreached = List.of();

        private Commit(List<CatalogChange> changes, @Nullable TransactionId known, boolean isRestored) {
            this.changes = List.copyOf(changes);
            this.isRestored = isRestored;
            this.known = known;
        }

        /** Gives, on the loop, the first version of the catalog that has the changes. It fails with 40003 if that is unknown. */
        public CompletableFuture<Long> version() {
            return version;
        }

        /** Once it has committed, the gateways that may still go by rights that it took away, or names that it passed on. */
        public List<String> unreached() {
            return unreached;
        }

        /** Stops waiting. Within two seconds the version is given after all, or fails with this error or 40003. */
        public void cancel(SqlError reason) {
            leader.cancel(this, reason);
        }

        @Override
        protected boolean commits() {
            return true;
        }

        @Override
        protected CatalogWrites.Change message(Stamp stamp) {
            return new CatalogWrites.Change(stamp, changes, known, isRestored ? Boolean.TRUE : null);
        }

        @Override
        protected void onReply(CatalogWrites.Reply reply) {
            if (reply instanceof CatalogWrites.Changed changed) {
                timeout.cancel();
                unreached = changed.unreached();
                version.complete(changed.version());
            } else {
                onFailure(((CatalogWrites.Refused) reply).error());
            }
        }

        @Override
        protected void onFailure(SqlError error) {
            timeout.cancel();
            version.completeExceptionally(error.toException());
        }
    }
}
