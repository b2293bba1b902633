package io.freshet.runtime.roll;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Calls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds the last heartbeat of each node that reports here, for as long as it is recent. */
final class RollKeeper {
    private final Env env;
    private final Map<String, Heard> heard = new HashMap<>();

    private RollKeeper(Env env) {
        this.env = env;
    }

    static void start(Env env) {
        Calls.serve(env.network(), RollCall.PROTOCOL, new RollKeeper(env)::handle);
    }

    private void handle(RollCall.Request request, Calls.Responder<RollCall.Reply> responder) {
        long now = env.nanoTime();
        switch (request) {
            case RollCall.Present(Vitals vitals) -> {
                heard.put(responder.peer(), new Heard(now, vitals));
                responder.accept(new RollCall.Reply(List.of()));
            }
            case RollCall.GetRoll _ -> {
                heard.values().removeIf(last -> !last.isRecent(now));
                responder.accept(new RollCall.Reply(heard.entrySet().stream()
                        .map(node -> entry(node.getKey(), node.getValue(), now))
                        .toList()));
            }
        }
    }

    private static RollCall.Entry entry(String node, Heard last, long now) {
        return new RollCall.Entry(node, now - last.atNanos(), last.vitals());
    }
}
