package io.freshet.dataflow.optimize;

import io.freshet.core.Check;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Knows each node's family and tag, and takes the rows of some members out of their family's merged node. */
final class Memberships {
    private record Membership(Family family, int tag) {}

    /**
     * One member of a family in the making.
     *
     * @param input the node that it reads
     * @param key the values that it wants of the key expressions
     * @param constants what is added to its rows after the tag
     */
    record Reader(Node input, List<Datum> key, List<Expr.Literal> constants) {}

    private final Graph graph;
    private final Map<Node, Membership> memberships = new HashMap<>();

    Memberships(Graph graph) {
        this.graph = graph;
    }

    void add(Family family) {
        for (int tag = 0; tag < family.members().size(); tag++) {
            memberships.put(family.members().get(tag), new Membership(family, tag));
        }
    }

    Family familyOf(Node node) {
        return membership(node).family;
    }

    int tagOf(Node node) {
        return membership(node).tag;
    }

    /** The rows of one node, without a tag. */
    Node alone(Node node) {
        Family family = familyOf(node);
        if (family.members().size() == 1) {
            return family.merged();
        }
        Op.Lookup.Entry entry = new Op.Lookup.Entry(List.of(Datum.of(tagOf(node))), List.of());
        Node rows = graph.add(new Op.Lookup(List.of(family.tagColumn()), List.of(entry), List.of()), family.merged());
        return graph.project(rows, rows.columns().subList(0, family.width()));
    }

    /** The rows of each of these nodes of one family, tagged with its place in the list. */
    Node tagged(List<Node> inputs) {
        return tagged(
                inputs.stream()
                        .map(input -> new Reader(input, List.of(), List.of()))
                        .toList(),
                List.of());
    }

    /** For each reader, its input's rows that have its key, then its place in the list and its constants. */
    Node tagged(List<Reader> readers, List<Expr> keys) {
        Reader first = readers.getFirst();
        Family family = familyOf(first.input);
        List<Node> inputs = readers.stream().map(Reader::input).toList();
        if (keys.isEmpty() && first.constants.isEmpty() && inputs.equals(family.members())) {
            return family.merged();
        }
        boolean byTag = inputs.stream().distinct().count() > 1;
        Node rows = byTag ? family.merged() : alone(first.input);
        List<Expr> lookedUp = new ArrayList<>(keys);
        if (byTag) {
            lookedUp.add(rows.column(family.tagColumn()));
        }
        Graph.Extended keyed = graph.extend(rows, lookedUp);
        List<SqlType> added = new ArrayList<>(List.of(SqlType.INT4));
        first.constants.forEach(constant -> added.add(constant.type()));
        List<Op.Lookup.Entry> entries = IntStream.range(0, readers.size())
                .filter(tag -> !readers.get(tag).key.contains(Datum.NULL))
                .mapToObj(tag -> entry(readers.get(tag), tag, byTag))
                .toList();
        Node found = graph.add(new Op.Lookup(keyed.places(), entries, added), keyed.node());
        List<Expr> outputs = new ArrayList<>(found.columns());
        outputs.subList(family.width(), keyed.node().width()).clear();
        return graph.project(found, outputs);
    }

    private Op.Lookup.Entry entry(Reader reader, int tag, boolean byTag) {
        List<Datum> key = new ArrayList<>(reader.key);
        if (byTag) {
            key.add(Datum.of(tagOf(reader.input)));
        }
        List<Datum> values = new ArrayList<>(List.of(Datum.of(tag)));
        reader.constants.forEach(constant -> values.add(constant.value()));
        return new Op.Lookup.Entry(key, values);
    }

    private Membership membership(Node node) {
        return Check.notNull(memberships.get(node), "a node's family");
    }
}
