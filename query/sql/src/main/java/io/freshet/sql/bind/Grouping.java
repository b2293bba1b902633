package io.freshet.sql.bind;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.rel.Subquery;
import io.freshet.sql.rel.WrittenCalls;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A query level's GROUP BY. It rewrites the level's expressions to read the {@link Groups}.
 * A key that is a plain column keeps its identity, so subqueries that use it need no rewriting.
 */
final class Grouping {
    private final Context context;
    private final Level level;
    private final Scope scope;
    private final Namespace names;
    private final UnaryOperator<Expr> asKey;
    private final List<Set<Expr>> sets = new ArrayList<>();
    private final Map<Expr, Column> keys = new LinkedHashMap<>();

    /** Each way in which a key is written, with {@link Unwritten}'s marks. */
    private final Set<Expr> spellings = new HashSet<>();

    private final SimplifiedKeys simplified = new SimplifiedKeys(this::isInEverySet);
    private final Map<Column, Expr> rewrittenSubqueries = new HashMap<>();

    /** How often a function's body has been bound again, over the keys that its arguments are. */
    private int rebound;

    Grouping(Context context, Scope scope, List<List<Expr>> written, boolean distinct, OutputList outputs) {
        this.asKey = outputs::asKey;
        this.context = context;
        this.scope = scope;
        this.level = scope.level();
        this.names = scope.names();
        for (List<Expr> set : written) {
            set.forEach(key -> keys.computeIfAbsent(key, this::columnFor));
            if (!distinct || !sets.contains(new HashSet<>(set))) {
                sets.add(new LinkedHashSet<>(set));
            }
        }
        List<Expr> results = outputs.entries();
        List<Expr> listed = written.stream()
                .flatMap(List::stream)
                .filter(Collections.<Expr>newSetFromMap(new IdentityHashMap<>())::add)
                .sorted(Comparator.comparingInt(key -> results.contains(key) ? results.indexOf(key) : results.size()))
                .toList();
        if (sets.size() > 1) {
            listed.reversed().forEach(this::takeOverColumn);
        }
        for (Expr key : listed) {
            Expr spelling = spellingOf(key);
            spellings.add(spelling);
            if (sets.size() > 1) {
                simplified.add(spelling, columnOf(key));
            }
        }
        if (!level.groupings.keySet().stream().flatMap(List::stream).map(asKey).allMatch(keys::containsKey)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
    }

    private Expr spellingOf(Expr key) {
        return Unwritten.bare(level.unwritten.marked(key));
    }

    /** PostgreSQL's subqueries read the first key that simplifies to a column, so that key gets the column's identity. */
    private void takeOverColumn(Expr key) {
        if (Simplified.of(spellingOf(key)) instanceof Column column
                && keys.containsValue(column)
                && column.type().equals(key.type())
                && level.isInput(column)) {
            Column own = columnOf(key);
            keys.replaceAll((_, held) -> held.equals(column) ? own : held);
            keys.put(key, column);
        }
    }

    private Column columnFor(Expr key) {
        return key instanceof Column column && level.isInput(column) ? column : context.ids.freshFor(key);
    }

    /** An expression over the input, as one over the groups. */
    Expr rewrite(Expr expression) {
        return afterSimplifying(asWritten(expression), expression);
    }

    /** The same for a whole result, or a whole item of an order, which may be a key itself. */
    Expr rewriteWhole(Expr expression) {
        Expr marked = asWritten(expression);
        return marked instanceof Column key && isWritten(key) ? key : afterSimplifying(marked, expression);
    }

    /** Only the first result that is written as a key is that key itself. */
    List<Field> rewriteResults(List<Field> fields) {
        Set<Expr> seen = new HashSet<>();
        return Lists.map(
                Lists.map(fields, this::typedIfKey),
                field -> field.with(seen.add(field.value()) ? rewriteWhole(field.value()) : rewrite(field.value())));
    }

    /** A result that is a bare string is text by the time that PostgreSQL looks for keys. */
    private Field typedIfKey(Field field) {
        if (sets.size() == 1
                || !(field.value() instanceof Expr.Literal)
                || field.value().type().kind() != TypeKind.UNKNOWN) {
            return field;
        }
        Expr text = context.resolver.settle(field.value());
        return asKey.apply(text).equals(text) ? field : field.with(text);
    }

    /** PostgreSQL sorts by the first of the keys that simplify alike, whichever is written. That one only breaks ties here. */
    List<Sort> rewriteOrder(List<Sort> order) {
        List<Sort> written = Lists.map(order, sort -> sort.map(this::rewriteWhole));
        return Orders.then(Lists.map(written, sort -> sort.map(simplified::firstAlike)), written);
    }

    /**
     * A rewritten value by which a window or DISTINCT tells rows apart. If it is not the first of some keys that simplify alike,
     * PostgreSQL compares neighbours that it has sorted by that first one, so its answer depends on how its sort leaves ties.
     */
    Expr compared(Expr value) {
        if (!isStored()
                && simplified
                        .sortedFor(value)
                        .anyMatch(other -> !other.equals(value)
                                && sets.stream().anyMatch(set -> has(set, other) != has(set, value)))) {
            throw SqlException.unsupported(
                    "a window or DISTINCT over a grouping key that simplifies to the same as another");
        }
        return value;
    }

    private boolean has(Set<Expr> set, Expr column) {
        return set.stream().map(this::columnOf).anyMatch(column::equals);
    }

    /** A column that a primary key determines is a key too, but not one of the query's. */
    private boolean isWritten(Column key) {
        return !level.isInput(key) || spellings.contains(key);
    }

    /** PostgreSQL tests a condition on keys that every set has before it groups. */
    Expr rewriteHaving(Expr having) {
        if (simplified.isEmpty()) {
            return rewrite(having);
        }
        return Exprs.and(Lists.map(Exprs.conjuncts(asWritten(having)), test -> {
            boolean early = !Exprs.anyMatch(test, part -> part instanceof Column column && !isInEverySet(column));
            return early ? Unwritten.plain(test) : simplified.matchedIn(test, false);
        }));
    }

    private boolean isInEverySet(Column column) {
        return sets.stream().allMatch(set -> has(set, column));
    }

    /** With each part that is written as a key replaced. It still has its marks. */
    private Expr asWritten(Expr expression) {
        // Guarding a subquery copies the expression around it, which then can't be marked.
        int before = rebound;
        Expr rewritten =
                withKeys(level.unwritten.marked(expression), isStored() || context.subqueries.occurIn(expression));
        return rebound == before || !context.subqueries.occurIn(rewritten)
                ? rewritten
                : new Guards(context.subqueries, true).restored(Unwritten.plain(rewritten));
    }

    /** Earlier releases took a key however it was written, and their views must still be planned. */
    private boolean isStored() {
        return References.isLenient(context);
    }

    /** @param lenient whether a key that is written in another way will do, where the query would otherwise be refused */
    private Expr withKeys(Expr marked, boolean lenient) {
        try {
            return withWrittenKeys(marked, lenient);
        } catch (SqlException ungrouped) {
            // For release 0.4.0 the body of a call was a key too.
            Expr body = WrittenCalls.inlined(Unwritten.plain(marked));
            return keys.keySet().stream()
                    .filter(key -> context.references != null
                            && WrittenCalls.inlined(key).equals(body))
                    .findFirst()
                    .map(this::columnOf)
                    .orElseThrow(() -> ungrouped);
        }
    }

    private Expr withWrittenKeys(Expr marked, boolean lenient) {
        Expr plain = Unwritten.plain(marked);
        Column key = keys.get(plain);
        if (key != null
                && (plain instanceof Column || spellings.contains(marked) || (lenient && !readsOnlyKeys(plain)))) {
            return key;
        }
        if (key == null && context.subqueries.occurIn(plain)) {
            // Under CASE or the like, a key's subqueries have other guards than in the key itself.
            Expr unguarded = context.subqueries.unguarded(plain);
            for (Expr each : keys.keySet()) {
                if (context.subqueries.unguarded(each).equals(unguarded)) {
                    return columnOf(each);
                }
            }
        }
        if (!asKey.apply(plain).equals(plain) && !(plain instanceof Expr.Literal)) {
            return constantKey(Simplified.of(plain));
        }
        if (marked instanceof Column column) {
            return column(column);
        }
        WrittenCalls.Call call = WrittenCalls.of(marked);
        if (call != null) {
            return withKeys(call, lenient);
        }
        if (sets.size() > 1 && context.rows.isWhole(plain) && isDetermined(plain)) {
            // The row keeps even those of its columns that a set leaves out.
            return addToEverySet(plain);
        }
        UnaryOperator<Expr> inside = part -> part.mapChildren(
                child -> Unwritten.bare(child) instanceof Expr.Literal ? child : withKeys(child, lenient));
        return Unwritten.isMarked(marked) ? marked.mapChildren(inside) : inside.apply(marked);
    }

    /** Only a call's arguments can be keys, and no part of the function's body. */
    private Expr withKeys(WrittenCalls.Call call, boolean lenient) {
        List<Expr> written = Lists.map(call.arguments(), Unwritten::plain);
        for (Map.Entry<Expr, Column> key : keys.entrySet()) {
            WrittenCalls.Call other = WrittenCalls.of(key.getKey());
            if (other != null
                    && call.function() != WrittenCalls.NO_FUNCTION
                    && other.function() == call.function()
                    && other.arguments().equals(written)) {
                return key.getValue();
            }
        }
        List<Expr> arguments;
        try {
            arguments = Lists.map(
                    call.arguments(),
                    argument -> Unwritten.bare(argument) instanceof Expr.Literal constant
                            ? constant
                            : Unwritten.plain(withKeys(argument, lenient)));
        } catch (SqlException ungrouped) {
            // Release 0.4.0 looked only at the body, and its definitions must still be bound.
            if (context.references == null) {
                throw ungrouped;
            }
            return withKeys(call.value(), lenient);
        }
        if (arguments.equals(Lists.map(written, WrittenCalls::inlined))
                || call.function() == WrittenCalls.NO_FUNCTION) {
            return Exprs.replaceColumns(call.value(), part -> keys.containsKey(part) ? columnOf(part) : column(part));
        }
        rebound++;
        return new FunctionCalls(context, scope).again(call.function(), arguments);
    }

    /**
     * A key that simplifies to a constant has an expression of its own. Anywhere else PostgreSQL takes that constant from one of
     * the group's rows, whatever its set.
     */
    private Expr constantKey(Expr constant) {
        Column rows = level.aggregates.computeIfAbsent(
                new Level.Aggregation(AggregateCall.of(AggregateKind.COUNT, List.of(), SqlType.INT8), List.of()),
                _ -> context.ids.fresh(SqlType.INT8));
        return Conditions.choose(
                new Expr.Compare(Comparison.GREATER, rows, Exprs.int8(0)),
                constant,
                Exprs.nullOf(constant.type()),
                constant.type());
    }

    private boolean readsOnlyKeys(Expr expression) {
        return !Exprs.anyMatch(expression, part -> part instanceof Column && !keys.containsKey(part));
    }

    /** A window's own items are computed below it. */
    private Expr afterSimplifying(Expr marked, Expr written) {
        return simplified.matchedIn(marked, !level.windows.isEmpty() && !level.windows.hasItem(written));
    }

    private Expr column(Column column) {
        Subquery subquery = context.subqueries.find(column);
        if (subquery == null) {
            Column alike = keys.containsKey(column) || !level.isInput(column) ? null : simplified.keyFor(column);
            if (alike != null && isDetermined(column)) {
                // PostgreSQL groups by the column itself then, and so leaves it out of that key's subtotals.
                return alike;
            }
            requireGrouped(column);
            return column;
        }
        Column unguarded = keys.get(context.subqueries.unguarded(column));
        Expr rewritten = unguarded != null ? unguarded : rewrittenSubqueries.get(column);
        if (rewritten == null) {
            BitSet free = subquery.rows().free();
            level.inputs().stream().filter(input -> free.get(input.index())).forEach(this::requireGrouped);
            BitSet own = subquery.rows().columnSet();
            // Within a subquery only a column is a key. The value of any other kind holds the left side of IN or ANY.
            Expr value = subquery.kind() == Subquery.Kind.SCALAR && !(isStored() && !readsOnlyKeys(subquery.value()))
                    ? Exprs.replaceColumns(subquery.value(), part -> own.get(part.index()) ? part : column(part))
                    : rewrite(subquery.value(), own);
            rewritten = context.subqueries.placeholder(
                    new Subquery(subquery.kind(), subquery.rows(), value, rewriteMadeUp(subquery.guard())));
            rewrittenSubqueries.put(column, rewritten);
        }
        return rewritten;
    }

    /** Rewrites a subquery's value, but for the parts that are the subquery's own. */
    private Expr rewrite(Expr value, BitSet own) {
        if (ColumnIds.uses(value, own) || value instanceof Expr.Literal) {
            return value.mapChildren(child -> rewrite(child, own));
        }
        return rewriteMadeUp(value);
    }

    /** What the binder has put together may have lost its marks. */
    private Expr rewriteMadeUp(Expr expression) {
        return afterSimplifying(withKeys(level.unwritten.marked(expression), true), expression);
    }

    /** A column that isn't grouped by may still be used if its table's whole primary key is. */
    private void requireGrouped(Column column) {
        if (!level.isInput(column) || keys.containsKey(column)) {
            return;
        }
        if (!isDetermined(column)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "column \"" + names.describe(column)
                            + "\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        addToEverySet(column);
    }

    /** Whether it reads only one table, whose whole primary key is in every set. */
    private boolean isDetermined(Expr value) {
        return names.ranges().stream()
                .anyMatch(range ->
                        range.keys().stream().anyMatch(key -> sets.stream().allMatch(set -> set.containsAll(key)))
                                && Exprs.readsOnly(value, ColumnIds.usedBy(Field.values(range.fields()))::get));
    }

    private Column addToEverySet(Expr key) {
        sets.forEach(set -> set.add(key));
        return keys.computeIfAbsent(key, this::columnFor);
    }

    Groups groups() {
        return new Groups(context, level, asKey, sets, keys);
    }

    private Column columnOf(Expr key) {
        return Check.notNull(keys.get(key), "a grouping key");
    }
}
