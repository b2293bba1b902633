package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.status.Admin;
import io.freshet.runtime.admin.Build;
import io.freshet.runtime.config.NodeSpec;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What some nodes run.
 *
 * @param answers those of the nodes that answered
 */
public record Builds(List<String> nodes, Map<String, Build> answers) {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Asks every member. */
    public static Builds of(Admin admin) {
        return of(admin, admin.config().nodes().stream().map(NodeSpec::name).toList());
    }

    static Builds of(Admin admin, List<String> nodes) {
        return new Builds(nodes, admin.client().builds(nodes, PATIENCE));
    }

    /** A line for each build, and one for the nodes that are silent. */
    public List<String> describe() {
        Map<String, List<String>> byBuild = nodes.stream()
                .collect(Collectors.groupingBy(
                        node -> answers.containsKey(node) ? answers.get(node).toString() : "no answer",
                        LinkedHashMap::new,
                        Collectors.toList()));
        return byBuild.entrySet().stream()
                .map(each -> each.getKey() + ": " + Steering.describe(each.getValue()))
                .toList();
    }

    /** Fails unless every node has said that it speaks the version. */
    void requireAllSpeak(int version) {
        List<String> unable = nodes.stream()
                .filter(node -> !answers.containsKey(node)
                        || !answers.get(node).versions().include(version))
                .toList();
        require(
                unable.isEmpty(),
                "the cluster was not raised to version " + version + ", because of these nodes. "
                        + String.join("; ", new Builds(unable, answers).describe()));
    }

    /** Fails if a node that has just been restarted is of another release than the command, so that a restart gets no further. */
    void requireReleaseOf(Build wanted) {
        answers.forEach((node, build) -> require(
                build.versions().equals(wanted.versions()),
                node + " came back as " + build + ", and this command is " + wanted
                        + ": install the same release on its machine, see its agent's log, and run this again"));
    }
}
