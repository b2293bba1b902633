package io.freshet.runtime.roll;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Merges what the keepers have heard, and remembers the last words of nodes that have fallen silent. */
public final class RollReader {
    private static final Duration TIMEOUT = Duration.ofMillis(900);

    private final Env env;
    private final Map<String, CallClient<RollCall.Request, RollCall.Reply>> keepers = new HashMap<>();
    private final Map<String, Heard> heard = new HashMap<>();

    public RollReader(Env env) {
        this.env = env;
    }

    /** Asks each keeper. Its answer shows in {@link #heard} when it comes, so a silent keeper delays nothing. */
    public void refresh() {
        refresh(() -> {});
    }

    /** The same, and calls back when every keeper has answered or failed. */
    public void refresh(Runnable done) {
        refresh(env.config().names(Role.CONTROLLER), done);
    }

    /** The same, for only these keepers. */
    public void refresh(List<String> asked, Runnable done) {
        heard.keySet()
                .retainAll(env.config().nodes().stream().map(NodeSpec::name).collect(Collectors.toSet()));
        Set<String> awaited = new LinkedHashSet<>(asked);
        for (String name : List.copyOf(awaited)) {
            var keeper = keepers.computeIfAbsent(name, _ -> new CallClient<>(env, name, RollCall.PROTOCOL));
            keeper.call(new RollCall.GetRoll(), TIMEOUT, outcome -> {
                if (outcome instanceof Outcome.Done(RollCall.Reply reply)) {
                    merge(reply);
                } else {
                    keeper.close();
                }
                if (awaited.remove(name) && awaited.isEmpty()) {
                    done.run();
                }
            });
        }
    }

    /** The last heartbeat of each node that has been heard of, by name. */
    public Map<String, Heard> heard() {
        return Map.copyOf(heard);
    }

    private void merge(RollCall.Reply reply) {
        long now = env.nanoTime();
        for (RollCall.Entry entry : reply.entries()) {
            heard.merge(entry.node(), new Heard(now - entry.ageNanos(), entry.vitals()), Heard::later);
        }
    }
}
