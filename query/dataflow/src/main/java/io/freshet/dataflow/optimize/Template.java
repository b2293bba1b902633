package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * An operation with its constants taken out and numbered.
 *
 * @param shape the operation, with a parameter in place of each constant
 */
record Template(Op shape, List<Expr.Literal> constants) {
    /** A longer IN list is left alone, because the evaluator hashes it only while it is constant. */
    private static final int MAX_LIST = 8;

    static Template of(Op op) {
        List<Expr.Literal> constants = new ArrayList<>();
        Op shape = op instanceof Op.TopK top
                ? new Op.TopK(top.partition(), top.order(), top.tagColumn(), List.of(), top.numbered(), top.ties())
                : mapExpressions(op, expr -> takeConstants(expr, constants));
        return new Template(shape, constants);
    }

    static Op mapExpressions(Op op, UnaryOperator<Expr> rewrite) {
        return switch (op) {
            case Op.Filter filter ->
                new Op.Filter(
                        filter.conditions().stream().map(c -> c.map(rewrite)).toList(), filter.audience());
            case Op.Project project ->
                new Op.Project(project.outputs().stream().map(rewrite).toList());
            default -> op;
        };
    }

    static Expr replaceParameters(Expr expr, Function<Expr.Param, Expr> replacement) {
        return Exprs.transform(
                expr, part -> part instanceof Expr.Param parameter ? replacement.apply(parameter) : part);
    }

    static boolean hasParameters(Expr expr) {
        return Exprs.anyMatch(expr, Expr.Param.class::isInstance);
    }

    private static Expr takeConstants(Expr expr, List<Expr.Literal> constants) {
        return switch (expr) {
            case Expr.Literal literal
            when !(literal.value() instanceof Datum.Failure) -> {
                constants.add(literal);
                yield new Expr.Param(constants.size() - 1, literal.type());
            }
            case Expr.Or or when or.operands().size() > MAX_LIST -> or;
            // A function's text argument is usually a pattern or a unit, which is prepared once if it is constant.
            case Expr.Call call ->
                call.mapChildren(argument -> argument instanceof Expr.Literal
                                && argument.type().kind().isString()
                        ? argument
                        : takeConstants(argument, constants));
            default -> expr.mapChildren(child -> takeConstants(child, constants));
        };
    }
}
