package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.Reference;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Subquery;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * In PostgreSQL a volatile function sees the rows that its statement has written so far. Here a write computes all its rows first,
 * so it is refused wherever that could give other values.
 */
final class OwnRows {
    private final Context context;

    /** The items of the write's own FROM. */
    private final Set<From> outermost = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Set<Query.Body> singleRows = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Set<From> singleValues = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The subqueries that stand for calls. PostgreSQL makes those for each row, though they read no column. */
    private final Set<Rel> called = Collections.newSetFromMap(new IdentityHashMap<>());

    OwnRows(Context context) {
        this.context = context;
    }

    void noteOutermost(List<From> items) {
        for (From item : items) {
            outermost.add(item);
            if (item instanceof From.Joined join) {
                noteOutermost(List.of(join.left(), join.right()));
            }
        }
    }

    /** Whether a function in FROM has given all its rows by the time that the first is written. */
    boolean precedesWrites(From.TableFunction call, List<Expr> arguments) {
        return outermost.contains(call) && ColumnIds.usedBy(arguments).isEmpty();
    }

    /** The same for one that gives one value, before its arguments are bound. */
    boolean precedesWrites(From.TableFunction call) {
        return outermost.contains(call)
                && call.arguments().stream()
                        .allMatch(argument -> argument instanceof Expression.Numeral
                                || argument instanceof Expression.Text
                                || argument instanceof Expression.Parameter);
    }

    void noteOneRow(From.TableFunction call) {
        singleValues.add(call);
    }

    void noteCall(Expr value) {
        subqueriesOf(value).forEach(called::add);
    }

    private Stream<Rel> subqueriesOf(Expr value) {
        Subquery subquery = context.subqueries.find(value);
        return subquery != null
                ? Stream.of(subquery.rows())
                : context.subqueries.occurIn(value)
                        ? value.children().stream().flatMap(this::subqueriesOf)
                        : Stream.empty();
    }

    /** Notes a SELECT that has no set-returning result. */
    void noteSelect(Query.Select select, Namespace names, Expr where, boolean grouped) {
        if (!context.effects.volatileCalls().isEmpty() && hasOneRowAtMost(select, names, where, grouped)) {
            singleRows.add(select);
        }
    }

    boolean hasOneRowAtMost(Query.Select select, Namespace names, Expr where, boolean grouped) {
        List<From> others =
                select.from().stream().filter(item -> !hasOneRowAtMost(item)).toList();
        return select.groupBy() == null
                && (grouped
                        || (others.stream().allMatch(From.Relation.class::isInstance)
                                && names.ranges().stream()
                                                .filter(range -> picksByKey(where, range))
                                                .count()
                                        == others.size()));
    }

    private boolean hasOneRowAtMost(From item) {
        return singleValues.contains(item)
                || (item instanceof From.Derived derived && hasOneRowAtMost(derived.query()));
    }

    boolean hasOneRowAtMost(Query query) {
        return singleRows.contains(query.body())
                || (query.body() instanceof Query.Values values && values.rows().size() == 1)
                || (new Expression.Numeral("1").equals(query.limit()) && !query.withTies());
    }

    /** Whether a condition holds a whole key of the table to values that are computed once. */
    boolean picksByKey(Expr where, Namespace.Range table) {
        Set<Expr> fixed = new HashSet<>();
        for (Expr test : Exprs.conjuncts(where)) {
            if (test instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                    && operator == Comparison.EQUAL) {
                if (isComputedOnce(right)) {
                    fixed.add(left);
                } else if (isComputedOnce(left)) {
                    fixed.add(right);
                }
            }
        }
        return table.keys().stream().anyMatch(fixed::containsAll);
    }

    private boolean isComputedOnce(Expr value) {
        return context.subqueries.needs(List.of(value), Rel.UNIT).isEmpty()
                && subqueriesOf(value).noneMatch(called::contains);
    }

    /**
     * For a write of several rows.
     *
     * @param assigned the places of the only columns that it changes, or none if it adds or removes rows
     */
    void requireUnseen(TableDef table, List<Integer> assigned) {
        for (InlinedDef.Function function : context.effects.volatileCalls()) {
            if (sees(function, table, assigned, new HashSet<>())) {
                throw new SqlError(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "a write of several rows can't call the volatile function " + function.name()
                                        + "(), which reads what it writes in " + table.qualifiedName(),
                                "Write one row in each statement. Or declare the function STABLE, so that each call sees the table as it was before the statement.")
                        .toException();
            }
        }
    }

    private boolean sees(InlinedDef definition, TableDef table, List<Integer> assigned, Set<Long> visited) {
        Catalog catalog = context.catalog();
        InlinedQuery query = definition.query();
        Predicate<Reference> isWritten = input -> input.relation() == catalog.relationOf(table)
                && (assigned.isEmpty()
                        || query.usesWholeRows()
                        || input.columns().stream()
                                .anyMatch(column -> column.needed()
                                        && assigned.stream().anyMatch(place -> table.columnId(place) == column.id())));
        return visited.add(definition.id())
                && (query.references().stream().anyMatch(isWritten)
                        || (definition instanceof InlinedDef.Function function
                                && function.quoted()
                                && query.inputs().anyMatch(input -> input == catalog.relationOf(table))
                                && new StoredQuery(function, catalog, context.environment.system())
                                        .presentInputs().stream().anyMatch(isWritten))
                        || query.wording()
                                .inlined()
                                .flatMap(id -> catalog.inlined(id).stream())
                                .anyMatch(inner -> sees(inner, table, assigned, visited)));
    }
}
