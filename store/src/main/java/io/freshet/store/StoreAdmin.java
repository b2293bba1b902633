package io.freshet.store;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.runtime.Env;
import io.freshet.store.protocol.Administration;
import io.freshet.store.protocol.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Tells every shard which views exist. The controller's leader has one, and closes it when it stops leading. */
public final class StoreAdmin {
    /** Each declaration lists every view, so a burst of catalog changes is declared a few times and not once each. */
    private static final Duration PACE = Duration.ofMillis(10);

    private final Env env;
    private final MomentLog moments;
    private final List<ShardClient> shards = new ArrayList<>();
    private Command.@Nullable Declare catalog;
    private boolean sendScheduled;

    /** The log of moments, as a shard that is new or was restored from a backup needs it. */
    @FunctionalInterface
    public interface MomentLog {
        /** Gives the seq of the last moment, confirmed with a quorum after this call; or nothing if that fails. */
        void confirmLastSeq(LongConsumer seq);
    }

    /** Connects to every shard. */
    public StoreAdmin(Env env, MomentLog moments) {
        this.env = env;
        this.moments = moments;
        for (int shard = 1; shard <= env.config().shardCount(); shard++) {
            shards.add(new ShardClient(shard));
        }
    }

    /** Declares all the views of a committed catalog. Each shard is told until it has that version or a later one. */
    public void declare(long catalogVersion, List<ViewRef> views) {
        catalog = new Command.Declare(catalogVersion, List.copyOf(views));
        if (!sendScheduled) {
            sendScheduled = true;
            env.schedule(PACE, () -> {
                sendScheduled = false;
                shards.forEach(ShardClient::sendCatalog);
            });
        }
    }

    public void close() {
        shards.forEach(shard -> shard.link.close());
    }

    /** A command is lost only with its session, so repeating the catalog to each new leader needs no replies. */
    private final class ShardClient implements LeaderLink.Listener<Administration.AwaitingReopen> {
        private final int shard;
        private final LeaderLink<Command, Administration.AwaitingReopen> link;
        private long sessions;

        ShardClient(int shard) {
            this.shard = shard;
            this.link = new LeaderLink<>(env, env.config().storeVoters(shard), Administration.CONTROL, this);
        }

        @Override
        public void onConnected(String leader) {
            sessions++;
            sendCatalog();
        }

        @Override
        public void onMessage(Administration.AwaitingReopen message) {
            long asked = sessions;
            moments.confirmLastSeq(seq -> {
                // A later session might be with a shard that was restored again, after this moment.
                if (sessions == asked) {
                    link.send(new Command.Reopen(message.marks(), seq));
                }
            });
        }

        void sendCatalog() {
            if (catalog != null) {
                List<ViewRef> own = catalog.views().stream()
                        .filter(view -> view.shard(shards.size()) == shard)
                        .toList();
                link.send(new Command.Declare(catalog.catalogVersion(), own));
            }
        }
    }
}
