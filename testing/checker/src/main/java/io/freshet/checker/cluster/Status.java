package io.freshet.checker.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Predicate;

/** The output of {@code freshet status --json}. */
public record Status(JsonNode json, List<Node> nodes) {
    private static final List<String> VOTERS = List.of("source", "store", "controller");

    /** Finds the nodes' processes at once, while the pids are still theirs. */
    Status(JsonNode json) {
        this(json, json.path("nodes").valueStream().map(Node::of).toList());
    }

    public List<Node> nodes(Predicate<Node> test) {
        return nodes().stream().filter(test).toList();
    }

    /** How many voters each group has. */
    public int voters() {
        return nodes(node -> node.role().equals("controller")).size();
    }

    /** The groups of voters that show no leader, as in an election, or when the leader was too slow to answer. */
    public List<String> leaderless() {
        List<String> led = nodes(Node::leader).stream().map(Node::group).toList();
        return nodes(node -> VOTERS.contains(node.role())).stream()
                .map(Node::group)
                .distinct()
                .filter(group -> !led.contains(group))
                .toList();
    }

    /** The names of the capture nodes that say that they decode a source. */
    public List<String> decodersOf(String source) {
        return json.path("nodes")
                .valueStream()
                .filter(node -> node.path("detail").asText().matches(".*decoding.* " + source + "\\b.*"))
                .map(node -> node.path("name").asText())
                .toList();
    }

    /** The names of a view's workers, the lease's holder first. */
    public List<String> workersOf(String view) {
        return json.path("views")
                .valueStream()
                .filter(each -> each.path("name").asText().equals(view))
                .flatMap(each -> each.path("workers").valueStream())
                .map(JsonNode::asText)
                .toList();
    }
}
