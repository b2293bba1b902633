package io.freshet.dataflow.graph;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.read.Conditions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operation on other nodes, with what is known of its result. Two nodes are equal only if they are the same. */
public final class Node {
    private final int id;
    private final Op op;
    private final List<Node> inputs;
    private final List<SqlType> types;
    private final int stage;
    private final BitSet failing;
    private final List<Set<Integer>> uniqueKeys;
    private final Set<Integer> loops;

    Node(int id, Op op, List<Node> inputs) {
        this.id = id;
        this.op = op;
        this.inputs = inputs;
        Node facts = unfused(op, inputs);
        this.types = facts == null ? Facts.types(op, inputs) : facts.types;
        boolean exchanges = op instanceof Op.Exchange || op instanceof Op.Broadcast;
        this.stage = inputs.stream().mapToInt(Node::stage).max().orElse(0) + (exchanges ? 1 : 0);
        this.failing = facts == null ? Facts.failingColumns(op, inputs) : facts.failing;
        this.uniqueKeys = facts == null ? Facts.uniqueKeys(op, inputs) : facts.uniqueKeys;
        this.loops = Loops.around(op, inputs);
    }

    /** This node or, for a {@link Op.GroupJoin}, a join over an aggregate that give the same. No graph has those two. */
    public Node unfused() {
        return Objects.requireNonNullElse(unfused(op, inputs), this);
    }

    private static @Nullable Node unfused(Op op, List<Node> inputs) {
        if (!(op instanceof Op.GroupJoin(Op.Aggregate aggregate, Op.Join join, int side))) {
            return null;
        }
        List<Node> sides = new ArrayList<>(inputs);
        sides.set(side, new Node(-1, aggregate, List.of(inputs.get(side))));
        return new Node(-1, join, sides);
    }

    public int id() {
        return id;
    }

    public Op op() {
        return op;
    }

    public List<Node> inputs() {
        return inputs;
    }

    /** The first input. */
    public Node input() {
        return inputs.getFirst();
    }

    public List<SqlType> types() {
        return types;
    }

    public int width() {
        return types.size();
    }

    /** The most exchanges that a change passes on its way out of this node. */
    public int stage() {
        return stage;
    }

    /** Whether it lies between a recursion's feedback and its fixpoint, and so gets changes in every round. */
    public boolean isInLoop() {
        return !loops.isEmpty();
    }

    public Expr column(int index) {
        return new Expr.Column(index, types.get(index));
    }

    public List<Expr> columns() {
        return IntStream.range(0, width()).mapToObj(this::column).toList();
    }

    /** Whether an expression over this node's rows may give an ERROR. */
    public boolean mayFail(Expr expr) {
        return Conditions.canFail(expr) || failing.intersects(Exprs.columns(expr));
    }

    /** Whether no two rows agree on all these columns. */
    public boolean isUniqueOn(Collection<Integer> columns) {
        return uniqueKeys.stream().anyMatch(columns::containsAll);
    }

    /** Whether this node sets a column to a literal. */
    public boolean isConstant(int column) {
        return op instanceof Op.Project project && project.outputs().get(column) instanceof Expr.Literal;
    }

    Set<Integer> loops() {
        return loops;
    }

    BitSet failing() {
        return failing;
    }

    List<Set<Integer>> uniqueKeys() {
        return uniqueKeys;
    }

    @Override
    public boolean equals(Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return id;
    }

    @Override
    public String toString() {
        return "#" + id + " " + op.getClass().getSimpleName();
    }
}
