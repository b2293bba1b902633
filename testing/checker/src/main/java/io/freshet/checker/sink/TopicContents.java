package io.freshet.checker.sink;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a consumer makes of a topic: the last row of each key. It checks that each change comes once, in its frontier's transaction. */
final class TopicContents {
    /**
     * A record, whose row is null in a tombstone.
     *
     * @param isRepeat whether its header says that it only undoes an aborted record
     */
    record Change(String key, @Nullable String row, Frontier frontier, boolean isRepeat) {
        Change(String key, @Nullable String row, Frontier frontier) {
            this(key, row, frontier, false);
        }
    }

    private final String topic;
    private final Verdict verdict;
    private final Map<String, String> rows = new HashMap<>();
    private Frontier last = Frontier.EMPTY;

    TopicContents(String topic, Verdict verdict) {
        this.topic = topic;
        this.verdict = verdict;
    }

    /** Takes one transaction. A piece of the first load has no frontier. */
    void apply(List<Change> changes, @Nullable Frontier frontier) {
        Set<String> keys = new HashSet<>();
        for (Change change : changes) {
            String before = change.row() == null ? rows.remove(change.key()) : rows.put(change.key(), change.row());
            check(
                    Objects.equals(before, change.row()) == change.isRepeat(),
                    change,
                    change.isRepeat() ? "is no repeat" : "changes nothing");
            check(keys.add(change.key()), change, "is the second of its key in one transaction");
            if (frontier == null) {
                check(last.equals(Frontier.EMPTY), change, "is a piece of a load, though the first has ended");
            } else {
                check(change.frontier().equals(frontier), change, "is in the transaction of " + frontier);
                check(change.isRepeat() || !frontier.equals(last), change, "is in its frontier's second transaction");
            }
        }
        last = Objects.requireNonNullElse(frontier, last);
    }

    Rows rows() {
        Rows.Builder all = new Rows.Builder();
        rows.values().forEach(row -> all.add(row, 1));
        return all.build();
    }

    private void check(boolean holds, Change change, String otherwise) {
        verdict.check(Promise.SENT_ONCE, holds, () -> topic + " has " + change + ", which " + otherwise);
    }
}
