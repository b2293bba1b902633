package io.freshet.sql.bind;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.sql.bound.ActingMark;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Extension;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A bound query whose last steps are still open: its results are expressions over {@code rel}, and its order and limit
 * are not applied yet. Whoever uses the query decides the types of bare literals, and whether the order matters.
 *
 * @param offset a bigint, NULL for none
 * @param limit likewise
 */
record Selection(Rel rel, List<Field> fields, List<Sort> order, Expr offset, Expr limit) {
    static final Expr NO_COUNT = Exprs.nullOf(SqlType.INT8);

    static Selection of(Rel rel, List<Field> fields) {
        return new Selection(rel, fields, List.of(), NO_COUNT, NO_COUNT);
    }

    static Selection ordered(Rel rel, List<Field> fields, List<Sort> order) {
        return new Selection(rel, fields, order, NO_COUNT, NO_COUNT);
    }

    /** The query as a FROM item: its results, and then what its order needs besides, under fresh columns. */
    Input toInput(Context context, @Nullable String name) {
        Selection cut = settle(context).cutKeepingOrder(context);
        List<Expr> values = new ArrayList<>(cut.values());
        cut.order.stream().map(Sort::value).filter(key -> !values.contains(key)).forEachOrdered(values::add);
        List<Column> columns = context.ids.freshFor(values);
        List<Field> named = Field.zip(Field.names(fields), columns.subList(0, fields.size()));
        return new Input(
                cut.rel.project(values, columns),
                name == null
                        ? new Namespace(List.of(), named)
                        : Namespace.of(new Namespace.Range(null, name, named, List.of())),
                Lists.map(cut.order, sort -> sort.map(key -> columns.get(values.indexOf(key)))));
    }

    /** With one more result, whose ascending order is the query's. */
    Selection withOrigin() {
        Expr key = order.stream()
                .map(Orders::asBytes)
                .reduce((first, second) -> new Expr.Call("||", List.of(first, second), SqlType.BYTEA))
                .orElse(Exprs.nullOf(SqlType.BYTEA));
        return new Selection(rel, Lists.append(fields, new Field("", key)), order, offset, limit);
    }

    Selection withValues(List<Expr> values) {
        return new Selection(rel, Field.zip(Field.names(fields), values), order, offset, limit);
    }

    List<Expr> values() {
        return Field.values(fields);
    }

    /** With text for the results whose type is still unknown. */
    Selection settle(Context context) {
        return withValues(Lists.map(values(), context.resolver::settle));
    }

    /** The query's rows, under fresh columns. */
    Rel toRel(Context context) {
        Selection cut = settle(context).cut(context);
        return cut.rel.project(cut.values(), context.ids.freshFor(cut.values()));
    }

    /** A relation that has a row exactly when the query has one. */
    Rel forExistence(Context context) {
        boolean keepsFirstRow =
                offset.equals(NO_COUNT) && count(limit, Plan.TopK.NO_LIMIT).orElse(0) > 0;
        return keepsFirstRow ? rel : cut(context).rel;
    }

    /** The same rows, with the offset and limit applied and the order forgotten. */
    Selection cut(Context context) {
        return of(cutKeepingOrder(context).rel, fields);
    }

    Selection cutKeepingOrder(Context context) {
        if (offset.equals(NO_COUNT) && limit.equals(NO_COUNT)) {
            return this;
        }
        Extension input = new Extension(rel, context.ids);
        List<SortKey> keys = input.keys(order);
        BitSet needed = ColumnIds.usedBy(values());
        keys.forEach(key -> needed.set(key.column()));
        Rel rows = input.rel().keep(needed);
        OptionalLong skipped = count(offset, 0);
        OptionalLong most = count(limit, Plan.TopK.NO_LIMIT);
        Rel top = skipped.isPresent() && most.isPresent()
                ? rows.topK(List.of(), keys, skipped.getAsLong(), most.getAsLong(), null)
                : byNumber(rows, keys, context);
        return new Selection(top, fields, Lists.map(order, sort -> sort.map(input::orderedColumn)), NO_COUNT, NO_COUNT);
    }

    /** The offset and the limit together, if they are constants that end the rows. */
    Optional<Long> end() {
        return limit instanceof Expr.Literal(Datum.Word(long most), SqlType _)
                        && offset instanceof Expr.Literal(Datum skipped, SqlType _)
                ? Optional.of(most + (skipped.isNull() ? 0 : skipped.word())).filter(rows -> rows >= 0)
                : Optional.empty();
    }

    /** Counts that are known only later, such as parameters, filter the numbered rows. */
    private Rel byNumber(Rel rows, List<SortKey> keys, Context context) {
        Column number = context.ids.fresh(SqlType.INT8);
        Expr wanted = Exprs.and(
                new Expr.Compare(Comparison.GREATER, placeOf(number, context), Exprs.int8(0)),
                isWithinLimit(number, context));
        // Over calls with an effect, a top-k without an order would only tell the rows apart.
        Rel numbered = rows.acts()
                ? ranked(rows, keys, WindowCall.Ranking.ROW_NUMBER, number)
                : rows.topK(List.of(), keys, 0, Plan.TopK.NO_LIMIT, number);
        return context.subqueries.filter(numbered, wanted);
    }

    private static Rel ranked(Rel rows, List<SortKey> keys, WindowCall.Ranking ranking, Column as) {
        return rows.window(List.of(), keys, List.of(new WindowCall.Rank(ranking)), List.of(as));
    }

    private Expr placeOf(Expr number, Context context) {
        return context.resolver.operator("-", number, new Expr.Coalesce(List.of(offset, Exprs.int8(0)), SqlType.INT8));
    }

    private Expr isWithinLimit(Column number, Context context) {
        return new Expr.Compare(
                Comparison.LESS_OR_EQUAL,
                placeOf(rel.acts() && !limit.equals(NO_COUNT) ? ActingMark.PLACE.on(number) : number, context),
                new Expr.Coalesce(List.of(limit, Exprs.int8(Plan.TopK.NO_LIMIT)), SqlType.INT8));
    }

    /** FETCH ... WITH TIES: every row past the offset that has the same first {@code written} keys as one within the limit. */
    Selection withTies(int written, Context context) {
        if (rel.acts()) {
            return byRank(written, context);
        }
        Selection rest = new Selection(rel, fields, order, offset, NO_COUNT).cutKeepingOrder(context);
        Selection top =
                new Selection(rel, List.of(), order.subList(0, written), offset, limit).cutKeepingOrder(context);
        List<Expr> topKeys = Lists.map(top.order, Sort::value);
        List<Column> copies = context.ids.freshFor(topKeys);
        Expr ties = Exprs.and(Conditions.same(Lists.map(rest.order.subList(0, written), Sort::value), copies));
        Rel rows = rest.rel.join(JoinKind.SEMI, top.rel.project(topKeys, copies), ties);
        return new Selection(rows, fields, rest.order, NO_COUNT, NO_COUNT);
    }

    /** The same without a second copy of the rows, which would make calls past the limit. */
    private Selection byRank(int written, Context context) {
        Extension input = new Extension(rel, context.ids);
        List<SortKey> keys = input.keys(order.subList(0, written));
        Column rank = context.ids.fresh(SqlType.INT8);
        Expr takesAny = Exprs.not(Exprs.isTrue(new Expr.Compare(Comparison.EQUAL, limit, Exprs.int8(0))));
        Rel rows = context.subqueries.filter(
                ranked(input.rel(), keys, WindowCall.Ranking.RANK, rank),
                Exprs.and(takesAny, isWithinLimit(rank, context)));
        return new Selection(rows, fields, order, offset, NO_COUNT);
    }

    private static OptionalLong count(Expr count, long absent) {
        if (count instanceof Expr.Literal(Datum value, SqlType _)) {
            return OptionalLong.of(value.isNull() ? absent : value.word());
        }
        return OptionalLong.empty();
    }
}
