package io.freshet.checker.trial;

import io.freshet.checker.judge.Promise;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The writes of a trial, each of which leaves its number in a table, and what their clients were told. */
final class Tickets {
    private final AtomicLong last = new AtomicLong();
    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final Set<String> unknown = ConcurrentHashMap.newKeySet();

    String next() {
        return Long.toString(last.incrementAndGet());
    }

    /** Takes the answer to a commit. A ticket that never got that far must not be found. */
    void answered(String ticket, Answer answer) {
        if (answer.isOk()) {
            acknowledged.add(ticket);
        } else if (answer.isUnknown()) {
            unknown.add(ticket);
        }
    }

    /** Each acknowledged ticket must be found once, one in doubt at most once, and no other. */
    void judge(Scene scene, String what, List<String> found) {
        Scene.require(!acknowledged.isEmpty(), "no write to " + what + " was acknowledged");
        Set<String> expected = new HashSet<>(acknowledged);
        found.stream().filter(unknown::contains).forEach(expected::add);
        scene.checkRows(Promise.SAVED_ONCE, what, List.copyOf(expected), found);
        scene.stage.say("%s: %d writes, %d acknowledged, %d in doubt"
                .formatted(what, last.get(), acknowledged.size(), unknown.size()));
    }
}
