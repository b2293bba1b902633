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
    private final Env env;
    private final Map<Integer, LeaderClient<Describe, Description>> shards = new TreeMap<>();
    private volatile boolean missedAShard;

    /** Connects to every shard. */
    public StoreInspector(Env env) {
        this.env = env;
        env.config().shardMap().shards().forEach(this::client);
    }

    /** Gives every view's status by id, leaving out the shards that don't answer in time. */
    public void describe(Duration timeout, Consumer<Map<Long, ViewStatus>> done) {
        List<Outcome<Description>> outcomes = new ArrayList<>();
        List<Integer> asked = env.config().shardMap().shards();
        for (int shard : asked) {
            client(shard).callIdempotent(new Describe(), timeout, outcome -> {
                outcomes.add(outcome);
                if (outcomes.size() == asked.size()) {
                    missedAShard = !outcomes.stream().allMatch(Outcome.Done.class::isInstance);
                    done.accept(statuses(outcomes));
                }
            });
        }
        for (int shard : List.copyOf(shards.keySet())) {
            if (!asked.contains(shard)) {
                LeaderClient<Describe, Description> left = client(shard);
                shards.remove(shard);
                // Earlier calls to it must still come to their outcomes.
                env.schedule(timeout, left::close);
            }
        }
    }

    /** Whether the last description left one out. Any thread may ask. */
    public boolean missedAShard() {
        return missedAShard;
    }

    public void close() {
        shards.values().forEach(LeaderClient::close);
    }

    private LeaderClient<Describe, Description> client(int shard) {
        return shards.computeIfAbsent(
                shard, _ -> new LeaderClient<>(env, env.config().storeVoters(shard), Administration.DESCRIBE));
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
