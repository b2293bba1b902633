package io.freshet.gateway.monitor;

import io.freshet.connect.api.Confidential;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.system.ViewState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs when views stall or nodes fall silent, and when that ends, so that one log tells the cluster's story. */
final class Diary {
    private static final Logger LOG = LoggerFactory.getLogger(Diary.class);
    private static final int MAX_NAMES = 10;

    private boolean stalled;
    private Set<String> silent = Set.of();

    void note(Sample sample) {
        noteViews(sample.views());
        noteNodes(sample.nodes());
    }

    private void noteViews(List<ViewState> views) {
        List<ViewState> behind = views.stream()
                .filter(view -> view.lagMillis() != null && view.lagMillis() > Cluster.STALLED_MILLIS)
                .toList();
        if (!stalled && !behind.isEmpty()) {
            stalled = true;
            LOG.warn(
                    "Views over 2 s behind: {}. One of them, {}, waits for {}. Their rows are right, and they catch up"
                            + " by themselves once that is mended.",
                    behind.size(),
                    behind.getFirst().view().name(),
                    withoutCause(behind.getFirst().waitingFor()));
        } else if (stalled
                && behind.isEmpty()
                && views.stream().allMatch(view -> view.waitingFor() == null || view.failing())) {
            stalled = false;
            LOG.info("All views are fresh again");
        }
    }

    private void noteNodes(List<NodeState> nodes) {
        Set<String> before = silent;
        List<String> now = names(nodes.stream().filter(node -> node.silentMillis() != null));
        List<String> lost = now.stream().filter(name -> !before.contains(name)).toList();
        List<String> back = names(nodes.stream()
                .filter(node ->
                        node.vitals() != null && before.contains(node.spec().name())));
        silent = new HashSet<>(now);
        if (!lost.isEmpty()) {
            LOG.warn("No word from {}. Check for a stopped process, a lost machine or a network cut.", some(lost));
        }
        if (!back.isEmpty()) {
            LOG.info("Heard again: {}", some(back));
        }
    }

    /** The cause of a failure may quote a row. */
    private static String withoutCause(@Nullable String reason) {
        return Confidential.shown(String.valueOf(reason)).replaceFirst("(?s), because .*", "");
    }

    private static List<String> names(Stream<NodeState> nodes) {
        return nodes.map(node -> node.spec().name()).toList();
    }

    private static String some(List<String> names) {
        return String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMES)))
                + (names.size() > MAX_NAMES ? " and " + (names.size() - MAX_NAMES) + " more" : "");
    }
}
