package io.freshet.dataflow;

import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.DeferringOperator;
import io.freshet.dataflow.operator.IndexOperator;
import io.freshet.dataflow.operator.JoinOperator;
import io.freshet.dataflow.operator.Operator;
import io.freshet.dataflow.optimize.Program;
import io.freshet.plan.JoinKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Uses the ends of a one-off query's inputs. An operator whose inputs have ended gives its rows and frees its state at once, and a
 * join stores no more of one side once the other has ended. A recursion goes round until the very end, so it gets none of this.
 */
final class InputEnds {
    private final List<Program.Step> steps;
    private final Circuit circuit;
    private final Set<Node> ended = new HashSet<>();
    private boolean hasBegun;

    InputEnds(Program program, Circuit circuit) {
        this.steps = hasLoop(program) ? List.of() : program.steps();
        this.circuit = circuit;
    }

    /** The nodes that never take a row back, if no input does. */
    static Set<Node> growing(Program program) {
        Set<Node> growing = new HashSet<>();
        for (Program.Step step : program.steps()) {
            Node node = step.node();
            boolean inherits = growing.containsAll(node.inputs());
            boolean grows = switch (node.op()) {
                case Op.Source _,
                        Op.Constant _,
                        Op.Filter _,
                        Op.Project _,
                        Op.Lookup _,
                        Op.Expand _,
                        Op.Union _,
                        Op.Index _,
                        Op.Boundary _ -> inherits;
                case Op.Join join -> inherits && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI);
                case Op.Aggregate _ -> !hasLoop(program);
                default -> false;
            };
            if (grows) {
                growing.add(node);
            }
        }
        return growing;
    }

    private static boolean hasLoop(Program program) {
        return program.steps().stream().anyMatch(step -> step.node().op() instanceof Op.Feedback);
    }

    /** Completes what needs no input, unless that has been done. */
    void begin() {
        if (!hasBegun) {
            hasBegun = true;
            advance();
        }
    }

    void end(Node source) {
        hasBegun = true;
        ended.add(source);
        advance();
    }

    private void advance() {
        for (Program.Step step : steps) {
            Node node = step.node();
            if (!(node.op() instanceof Op.Source) && ended.containsAll(node.inputs()) && ended.add(node)) {
                complete(node);
            }
        }
    }

    private void complete(Node node) {
        Operator operator = circuit.operatorOf(node);
        if (operator instanceof DeferringOperator holding) {
            holding.flush();
        }
        if (operator instanceof IndexOperator index) {
            index.end();
            return;
        }
        circuit.discard(operator);
        if (operator instanceof JoinOperator join) {
            join.release().forEach(circuit::discard);
        }
    }
}
