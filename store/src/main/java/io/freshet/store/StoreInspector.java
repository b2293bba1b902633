package io.freshet.store;

import io.freshet.consensus.client.LeaderClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Outcome;
import io.freshet.store.protocol.Administration;
import io.freshet.store.protocol.Administration.Describe;
import io.freshet.store.protocol.Administration.Description;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Asks the shards where their views stand. */
public final class StoreInspector {
    private final List<LeaderClient<Describe, Description>> shards = new ArrayList<>();

    /** Connects to every shard. */
    public StoreInspector(Env env) {
        for (int shard = 1; shard <= env.config().shardCount(); shard++) {
            shards.add(new LeaderClient<>(env, env.config().storeVoters(shard), Administration.DESCRIBE));
        }
    }

    /** Gives every view's status by id, leaving out the shards that don't answer in time. */
    public void describe(Duration timeout, Consumer<Map<Long, ViewStatus>> done) {
        List<Outcome<Description>> outcomes = new ArrayList<>();
        for (LeaderClient<Describe, Description> shard : shards) {
            shard.callIdempotent(new Describe(), timeout, outcome -> {
                outcomes.add(outcome);
                if (outcomes.size() == shards.size()) {
                    done.accept(statuses(outcomes));
                }
            });
        }
    }

    public void close() {
        shards.forEach(LeaderClient::close);
    }

    private static Map<Long, ViewStatus> statuses(List<Outcome<Description>> outcomes) {
        Map<Long, ViewStatus> statuses = new TreeMap<>();
        for (Outcome<Description> outcome : outcomes) {
            if (outcome instanceof Outcome.Done<Description>(Description description)) {
                description.views().forEach(status -> statuses.put(status.view(), status));
            }
        }
        return statuses;
    }
}
