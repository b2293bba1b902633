package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Node;
import java.util.List;

/**
 * Nodes that run as one. With several members, the merged node has all their rows and one more column: the tag, which is
 * the place of the member that a row belongs to.
 */
final class Family {
    private final Node merged;
    private final List<Node> members;

    Family(Node merged, List<Node> members) {
        this.merged = merged;
        this.members = members;
    }

    Node merged() {
        return merged;
    }

    List<Node> members() {
        return members;
    }

    /** The number of each member's columns. */
    int width() {
        return members.getFirst().width();
    }

    int tagColumn() {
        return members.size() == 1 ? Audience.UNTAGGED : width();
    }
}
