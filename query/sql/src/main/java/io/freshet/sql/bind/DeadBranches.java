package io.freshet.sql.bind;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a stored view's query that can't be bound any more. A plan leaves out the subquery of {@code true OR EXISTS (...)}
 * or {@code NULL = (...)}, so nothing has kept what that names from being dropped.
 */
final class DeadBranches {
    /** These give NULL for a NULL operand of any type. */
    private static final Set<String> COMPARISONS =
            Set.of("=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*", "~*", "!~", "!~*", "@>", "<@");

    private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/", "%");

    private final Context context;
    private final List<SqlException> errors = new ArrayList<>();

    /** The errors of the parts whose stand-ins may change the plan, which must then be the stored one. */
    private final List<SqlException> doubtful = new ArrayList<>();

    private @Nullable SqlType guessed;

    DeadBranches(Context context) {
        this.context = context;
    }

    /** The types to try for a subquery, whose own went with its table. A failed view has no plan that could confirm one. */
    static List<SqlType> guessesFor(ViewDef view) {
        return view.failure() != null
                ? List.of()
                : Stream.concat(
                                Stream.of(TypeKind.UNKNOWN),
                                Stream.of(TypeKind.values()).filter(kind -> "NDT".indexOf(kind.category()) >= 0))
                        .map(SqlType::of)
                        .toList();
    }

    /** From here on any subquery that can't be bound is taken for NULL, of this type unless the text tells another. */
    void guess(SqlType type) {
        guessed = type;
    }

    /** An operand of AND or OR stands as a subquery of which nothing is known, and its error counts only if that is in the plan. */
    Expr operand(Scope scope, Expression written, Supplier<Expr> operand) {
        return inCondition(scope, written, operand, error -> {
            Plan unknown =
                    new Plan.SystemScan("", Integer.toString(errors.size()), List.of(), List.of(SqlType.BOOLEAN));
            errors.add(error);
            Rel rows = Rel.scan(unknown, List.of(), context.ids);
            return context.subqueries.placeholder(
                    new Subquery(Subquery.Kind.SCALAR, rows, rows.columns().getFirst(), Exprs.TRUE));
        });
    }

    /** A comparison with NULL is NULL, whatever its other side was. */
    Expr operator(Scope scope, Expression.Operator written, Supplier<Expr> operator) {
        if (!References.isLenient(context) || !COMPARISONS.contains(written.symbol())) {
            return operator.get();
        }

        return inCondition(scope, written, operator, error -> {
            if (written.operands().stream().noneMatch(this::isNull)) {
                throw error;
            }
            return Exprs.nullOf(SqlType.BOOLEAN);
        });
    }

    /** @param type its type, as far as the text tells it */
    Expr subquery(Expression written, SqlType type, Supplier<Expr> subquery) {
        SqlType guess = guessed;
        return guess == null
                ? subquery.get()
                : orElse(written, subquery, error -> {
                    doubtful.add(error);
                    return Exprs.nullOf(type.kind() == TypeKind.UNKNOWN ? guess : type);
                });
    }

    private Expr inCondition(
            Scope scope, Expression written, Supplier<Expr> part, Function<SqlException, Expr> standIn) {
        Clause clause = scope.level().clause();
        if (!References.isLenient(context)
                || !(clause == Clause.WHERE || clause == Clause.JOIN || clause == Clause.HAVING)) {
            return part.get();
        }
        return orElse(written, part, error -> {
            // It may have had the only aggregate of a query around it, and so have made that one row.
            if (isInResults(scope)) {
                doubtful.add(error);
            }
            return standIn.apply(error);
        });
    }

    private Expr orElse(Expression written, Supplier<Expr> part, Function<SqlException, Expr> standIn) {
        int open = context.openTables.size();
        try {
            return part.get();
        } catch (SqlException e) {
            if (context.openTables.size() > open) {
                throw e;
            }
            Expr value = standIn.apply(e);
            context.transcript.dead(written, value.type());
            return value;
        }
    }

    private boolean isNull(Expression expression) {
        return switch (expression) {
            case Expression.Cast cast -> isNull(cast.operand());
            case Expression.Operator operator
            when ARITHMETIC.contains(operator.symbol()) ->
                operator.operands().stream().anyMatch(this::isNull);
            default -> foldsToNull(expression);
        };
    }

    /** It is bound apart and with no columns in sight, so that trying leaves no trace, and nothing in it is tried in turn. */
    private boolean foldsToNull(Expression expression) {
        try {
            Context apart = new Context(context);
            Expr bound = new ExpressionBinder(apart, Scope.root(Clause.DEFAULT)).bind(expression);
            // A name that it finds there may be a namesake's.
            return apart.premises.stream().allMatch(premise -> premise.found().isEmpty())
                    && Evaluator.fold(bound) instanceof Expr.Literal literal
                    && literal.value().isNull();
        } catch (SqlException _) {
            return false;
        }
    }

    /** No view reads a system relation, so each scan of one stands for an operand. */
    void requireNoneMissedBy(Plan plan, Plan earlier) {
        List<Plan.SystemScan> needed = plan.find(Plan.SystemScan.class);
        if (!needed.isEmpty()) {
            throw errors.get(Integer.parseInt(needed.getFirst().name()));
        }
        if (!doubtful.isEmpty() && !plan.equals(earlier)) {
            throw doubtful.getFirst();
        }
    }

    private static boolean isInResults(Scope scope) {
        Scope outer = scope.parent();
        Clause clause = scope.level().clause();
        return clause == Clause.OUTPUT || clause == Clause.WINDOW || (outer != null && isInResults(outer));
    }
}
