package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.Plan;
import io.freshet.plan.Write;
import java.util.stream.Stream;

/**
 * PostgreSQL's planner computes constants, so {@code 1 / 0} fails a query even if no row needs it. This raises the same
 * error where that is certain: for arithmetic and casts to numbers, in a query's results and in its conditions on tables.
 */
public final class FailingConstants {
    private FailingConstants() {}

    static Plan checked(Plan plan, Catalog catalog) {
        boolean plain = readsPlainly(plan, catalog);
        if (plan instanceof Plan.Project project) {
            project.outputs().forEach(output -> check(output, plain));
        }
        for (Plan node = plan;
                plain && node.inputs().size() == 1;
                node = node.inputs().getFirst()) {
            if (node instanceof Plan.Filter filter) {
                check(filter.predicate(), true);
            }
        }
        return plan;
    }

    /** The same for a number that an UPDATE assigns, once it is run: a statement's literals may have become parameters. */
    public static void check(Write write, Bindings bindings) {
        if (write instanceof Write.Returning returning) {
            check(returning.write(), bindings);
        } else if (write instanceof Write.Update update) {
            for (Write.Assignment assignment : update.assignments()) {
                if (isArithmetic(assignment.value()) && Exprs.canFail(assignment.value())) {
                    Evaluator.compile(assignment.value()).value(bindings);
                }
            }
        }
    }

    private static boolean isArithmetic(Expr expr) {
        return isNumber(expr.type().kind())
                && (expr instanceof Expr.Literal
                        || expr instanceof Expr.Param
                        || (isCastOrCall(expr) && expr.children().stream().allMatch(FailingConstants::isArithmetic)));
    }

    private static boolean isCastOrCall(Expr expr) {
        return expr instanceof Expr.Cast
                || (expr instanceof Expr.Call call && !call.name().startsWith("$"));
    }

    private static boolean isNumber(TypeKind kind) {
        return kind.isInteger() || kind.isFloat() || kind == TypeKind.NUMERIC;
    }

    /** Whether no input column can be a constant that PostgreSQL would put in the column's place. */
    private static boolean readsPlainly(Plan plan, Catalog catalog) {
        return plan.inputs().stream().allMatch(input -> isPlain(input, catalog));
    }

    private static boolean isPlain(Plan plan, Catalog catalog) {
        return readsPlainly(plan, catalog)
                && switch (plan) {
                    case Plan.TableScan _, Plan.Join _ -> true;
                    case Plan.ViewScan scan ->
                        catalog.view(scan.viewId())
                                .filter(view ->
                                        view.plan().find(Plan.ViewScan.class).isEmpty()
                                                && isPlain(view.plan(), catalog))
                                .isPresent();
                    case Plan.Filter filter -> !filter.predicate().equals(Exprs.FALSE);
                    case Plan.Project project -> project.outputs().stream().allMatch(Expr.Column.class::isInstance);
                    default -> false;
                };
    }

    /** Passes over whatever an earlier operand might make the planner drop. */
    private static void check(Expr expr, boolean plain) {
        if (expr instanceof Expr.Case choice) {
            for (Expr.When branch : choice.branches()) {
                check(branch.condition(), plain);
                if (!plain || !varies(branch.condition())) {
                    return;
                }
                check(branch.result(), true);
            }
            check(choice.otherwise(), plain);
            return;
        }
        boolean lazy = expr instanceof Expr.Coalesce || expr instanceof Expr.And || expr instanceof Expr.Or;
        for (Expr child : expr.children()) {
            check(child, plain);
            if (lazy && !(plain && varies(child))) {
                return;
            }
        }
        if (isUnfolded(expr)) {
            Evaluator.compile(expr).value(Bindings.NONE);
        }
    }

    private static boolean varies(Expr expr) {
        return switch (expr) {
            case Expr.Column _ -> true;
            case Expr.Compare _, Expr.Cast _, Expr.Not _, Expr.IsNull _ ->
                expr.children().stream().anyMatch(FailingConstants::varies)
                        && expr.children().stream().allMatch(part -> part instanceof Expr.Literal || varies(part));
            default -> false;
        };
    }

    /** Arithmetic on constants is still in a plan only if it fails. */
    private static boolean isUnfolded(Expr expr) {
        return expr.children().stream().allMatch(Expr.Literal.class::isInstance)
                && isCastOrCall(expr)
                && Stream.concat(Stream.of(expr), expr.children().stream())
                        .map(part -> part.type().kind())
                        .allMatch(kind -> isNumber(kind) || (expr instanceof Expr.Cast && kind == TypeKind.TEXT));
    }
}
