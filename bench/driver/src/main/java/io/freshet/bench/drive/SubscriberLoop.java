package io.freshet.bench.drive;

import io.freshet.core.Frontier;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** A loop, and what its subscribers share. */
final class SubscriberLoop {
    private static final int REMEMBERED_FRONTIERS = 256;

    private final EventLoop loop;
    private final Timings timings;
    private final Map<String, Frontier> parsed = new HashMap<>();

    SubscriberLoop(EventLoop loop, Timings timings) {
        this.loop = loop;
        this.timings = timings;
    }

    EventLoop loop() {
        return loop;
    }

    Timings timings() {
        return timings;
    }

    /** The subscribers of all the views of a group get the same frontier, so it is parsed once. */
    Frontier parseFrontier(String text) {
        if (parsed.size() > REMEMBERED_FRONTIERS) {
            parsed.clear();
        }
        return parsed.computeIfAbsent(text, _ -> Frontier.parse(text).withoutLabels());
    }
}
