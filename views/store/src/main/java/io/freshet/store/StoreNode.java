package io.freshet.store;

import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.Restore;
import io.freshet.consensus.StateMachine;
import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.net.Calls;
import io.freshet.storage.SpillingMap;
import io.freshet.store.protocol.Administration;
import io.freshet.store.protocol.Feed;
import io.freshet.store.protocol.LogEntry;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.protocol.Result;
import io.freshet.store.serve.Leadership;
import io.freshet.store.shard.AppliedStep;
import io.freshet.store.shard.DifferenceKeeper;
import io.freshet.store.shard.History;
import io.freshet.store.shard.HistoryFiles;
import io.freshet.store.shard.Shard;
import io.freshet.store.shard.ShardCheckpoint;
import io.freshet.store.shard.ShardListener;
import io.freshet.store.shard.ShardLoader;
import io.freshet.store.shard.StoredView;
import io.micrometer.core.instrument.Counter;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One voter of a view-store shard. */
public final class StoreNode implements Node {
    private final Env env;
    private final History.Limits limits;
    private final Machine machine = new Machine();
    private final Counter steps;
    private final Counter stagedPieces;
    private final List<String> restoreMarks;
    private final ReplicatedGroup<Result> group;
    private final DifferenceKeeper keeper;
    private Shard shard;

    /** The checkpoint that is being loaded. */
    private @Nullable ShardLoader loading;

    private @Nullable Leadership leadership;

    private StoreNode(Env env) {
        this.env = env;
        this.limits = History.Limits.of(env.config());
        this.steps = env.metrics().counter("freshet.store.steps");
        this.stagedPieces = env.metrics().counter("freshet.store.staged.pieces");
        InheritedFolder.emptyIfCramped(env);
        RestoreMarks.forkHistory(env.disk());
        this.restoreMarks = RestoreMarks.read(env.disk());
        this.shard = new Shard(limits, machine);
        this.keeper = new DifferenceKeeper(env, () -> loading == null ? shard : loading.shard(), view -> {
            if (leadership != null) {
                leadership.onForkGrown(view);
            }
        });
        this.group = ReplicatedGroup.start(env, machine);
    }

    public static StoreNode start(Env env) {
        StoreNode node = new StoreNode(env);
        node.serve();
        return node;
    }

    @Override
    public NodeStatus status() {
        return group.status(shard.directory().all().stream()
                .mapToLong(StoredView::version)
                .max()
                .orElse(0));
    }

    private void serve() {
        new HistoryFiles(env, () -> shard).start();
        keeper.start();
        env.metrics().gauge("freshet.store.difference.bytes", this, node -> node.shard.differenceBytes());
        group.serve(Publishing.PROTOCOL, link -> leadership().acceptPublisher(link));
        group.serve(Feed.PROTOCOL, link -> leadership().acceptMirror(link));
        group.serve(Administration.CONTROL, link -> leadership().acceptController(link));
        group.serveCalls(Administration.DESCRIBE, (_, responder) -> describe(responder));
        env.metrics()
                .gauge(
                        "freshet.store.history.bytes",
                        this,
                        node -> node.shard.history().byteSize());
    }

    private void describe(Calls.Responder<Administration.Description> responder) {
        group.readBarrier(confirmed -> {
            if (confirmed) {
                responder.accept(leadership().describe());
            } else {
                responder.refuse("this voter no longer leads");
            }
        });
    }

    private Leadership leadership() {
        return Check.notNull(leadership, "the leadership");
    }

    private final class Machine implements StateMachine<Result>, ShardListener {
        @Override
        public Result apply(byte[] command) {
            long began = env.nanoTime();
            Result result = shard.apply(LogEntry.decode(command));
            if (leadership != null) {
                leadership.gate().noteApplied(command.length, env.nanoTime() - began);
            }
            keeper.work();
            return result;
        }

        @Override
        public void forEachMap(Consumer<SpillingMap> visitor) {
            shard.forEachMap(visitor);
        }

        @Override
        public boolean isReplacingMaps() {
            return shard.isReplacingMaps();
        }

        @Override
        public boolean isLoading() {
            return !shard.forks().all().isEmpty();
        }

        @Override
        public Checkpoint checkpoint() {
            return new ShardCheckpoint(shard);
        }

        @Override
        public Restore restore() {
            // The old state is of no more use, and its memory is.
            shard = new Shard(limits, this);
            ShardLoader loader = new ShardLoader(limits, this);
            loading = loader;
            return new Restore() {
                @Override
                public void open(List<DiskMap> maps) {
                    loader.open(maps);
                }

                @Override
                public void forEachMap(Consumer<SpillingMap> visitor) {
                    loader.shard().forEachMap(visitor);
                }

                @Override
                public void accept(byte[] piece) {
                    loader.accept(piece);
                    keeper.work();
                }

                @Override
                public void finish() {
                    shard = loader.shard();
                    loading = null;
                }
            };
        }

        @Override
        public void onLeadershipGained(long term) {
            leadership = new Leadership(env, group, shard, keeper, restoreMarks);
        }

        @Override
        public void onLeadershipLost() {
            leadership().end();
            leadership = null;
        }

        @Override
        public void onFork(ForkEvent event, Collection<StoredView> views) {
            if (leadership != null) {
                leadership.onFork(event, views);
            }
        }

        @Override
        public void onStep(AppliedStep step) {
            steps.increment();
            if (leadership != null) {
                leadership.onStep(step);
            }
        }

        @Override
        public void onStaged(Collection<StoredView> views) {
            stagedPieces.increment();
            if (leadership != null) {
                leadership.onStaged(views);
            }
        }

        @Override
        public void onRegrouped(Collection<StoredView> views) {
            if (leadership != null) {
                leadership.onRegrouped(views);
            }
        }
    }
}
