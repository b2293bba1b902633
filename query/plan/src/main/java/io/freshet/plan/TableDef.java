package io.freshet.plan;

import io.freshet.core.SqlException;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Serial;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of a source. A column keeps its place for life: new ones are appended, and a dropped one stays as a nameless
 * place. So altering a table rewrites no row, and a plan that was bound to an earlier revision stays valid. A stored
 * row may have fewer values than a revision has columns (see {@link Padding}), or more.
 *
 * @param id a random 63-bit number that tells this table from any earlier one of the same name
 * @param primaryKey the places of the key's columns, which are all NOT NULL but in a rollup; empty only for a table of PostgreSQL's
 *     whose rows may be duplicates
 * @param backfill for each of the last columns, which were added later, its value in the rows that lack it
 * @param dropped the places of the dropped columns
 * @param upstream null in a built-in source
 * @param generation counts the steps of DDL that can void a plan, two for each: the table's source takes the first, as a
 *     fence, and the catalog the second, whether the DDL commits or is aborted. Earlier releases stored none, which is 0.
 * @param keyName the name of the primary key's constraint, or null for the default
 */
public record TableDef(
        long id,
        String source,
        String name,
        List<ColumnDef> columns,
        List<Integer> primaryKey,
        List<Datum> backfill,
        List<Integer> dropped,
        @Nullable Upstream upstream,
        @Nullable Integer generation,
        @Nullable String keyName,
        @Nullable TableNotes notes) {
    public TableDef {
        generation = Objects.requireNonNullElse(generation, 0);
        notes = Objects.requireNonNullElse(notes, TableNotes.NONE);
        columns = List.copyOf(columns);
        primaryKey = List.copyOf(primaryKey);
        backfill = List.copyOf(backfill);
        dropped = List.copyOf(dropped);
    }

    /** A table that has never been fenced. */
    public TableDef(
            long id,
            String source,
            String name,
            List<ColumnDef> columns,
            List<Integer> primaryKey,
            List<Datum> backfill,
            List<Integer> dropped,
            @Nullable Upstream upstream) {
        this(id, source, name, columns, primaryKey, backfill, dropped, upstream, 0, null, null);
    }

    /** A table that has never been altered. */
    public TableDef(long id, String source, String name, List<ColumnDef> columns, List<Integer> primaryKey) {
        this(id, source, name, columns, primaryKey, List.of(), List.of(), null);
    }

    public String qualifiedName() {
        return source + "." + name;
    }

    /** The name of the primary key's constraint. */
    public String keyConstraint() {
        return keyName == null || awaitsKey() ? name + "_pkey" : keyName;
    }

    /** This table as one that was made without a key, which its transaction must give it. Until then its first column serves. */
    public TableDef awaitingKey() {
        return withKeyName("");
    }

    public static SqlException withoutKey() {
        return SqlException.unsupported("a table without a primary key");
    }

    public boolean awaitsKey() {
        return "".equals(keyName);
    }

    public TableDef withKeyName(@Nullable String constraint) {
        return new TableDef(
                id, source, name, columns, primaryKey, backfill, dropped, upstream, generation, constraint, notes);
    }

    public boolean hasSerialKey() {
        return columns.stream().anyMatch(column -> Serial.isDefault(column.defaultValue()));
    }

    public List<SqlType> types() {
        return ColumnDef.types(columns);
    }

    /** How many times the shape of its rows has been altered. It also rises when a declared table comes to expire. */
    public int revision() {
        return backfill.size() + dropped.size() + (upstream == null ? 0 : upstream.retypes()) + (mayExpire() ? 1 : 0);
    }

    @Override
    public Integer generation() {
        return Objects.requireNonNull(generation);
    }

    @Override
    public TableNotes notes() {
        return Objects.requireNonNull(notes);
    }

    public TableDef with(TableNotes other) {
        return new TableDef(
                id, source, name, columns, primaryKey, backfill, dropped, upstream, generation, keyName, other);
    }

    public TableDef atGeneration(int other) {
        return new TableDef(id, source, name, columns, primaryKey, backfill, dropped, upstream, other, keyName, notes);
    }

    /** The table as its source keeps it while DDL that started from this definition is undecided. */
    public TableDef fenced() {
        return atGeneration(generation() + 1);
    }

    /** A new table as its own transaction knows it. The catalog's definition, if it ever has one, is of a later generation. */
    public TableDef tentative() {
        return atGeneration(-1);
    }

    public boolean isTentative() {
        return generation() < 0;
    }

    public boolean isFenced() {
        return generation() % 2 == 1;
    }

    /** What grants and views know it by, which outlasts a new copy. */
    public long relation() {
        return upstream == null ? id : upstream.relation();
    }

    /** What tells the column at this place from the table's others, whatever they are called. */
    public long columnId(int place) {
        return upstream == null ? place : upstream.columnIds().get(place);
    }

    /** Each list of places that a query may group by, and still use the other columns. */
    public List<List<Integer>> groupingKeys() {
        return Stream.concat(Stream.of(primaryKey), Stream.ofNullable(upstream == null ? null : upstream.otherKey()))
                .filter(key -> !key.isEmpty() && !awaitsKey())
                .toList();
    }

    /** See {@link Upstream#original}. */
    public Upstream.@Nullable Original original() {
        return upstream == null ? null : upstream.original();
    }

    /** Null unless a user has declared it in a followed source. */
    public @Nullable Declaration declaration() {
        return upstream == null ? null : upstream.declaration();
    }

    public boolean isDeclared() {
        return declaration() != null;
    }

    /** Whether it is a declared table that its connector fills from a stream. */
    public boolean readsRecords() {
        Declaration declared = declaration();
        return declared != null && declared.kind() == Declaration.Kind.RECORDS;
    }

    /** Whether it has a row for each record of a stream. Those are stored in bundles. */
    public boolean isAppended() {
        return readsRecords() && primaryKey.isEmpty();
    }

    /** Whether no row is ever taken back, for as long as this stays its definition. */
    public boolean onlyGrows() {
        return isDeclared() && !mayExpire() && primaryKey.isEmpty();
    }

    private boolean mayExpire() {
        Declaration declared = declaration();
        return declared != null && declared.mayExpire();
    }

    /** See {@link Upstream#sqlName}. */
    public @Nullable String sqlName() {
        return upstream == null ? null : upstream.sqlName();
    }

    /** See {@link Upstream#copiedAt}. */
    public long copiedAt() {
        return upstream == null ? 0 : upstream.copiedAt();
    }

    public Upstream.Heirs heirs() {
        return upstream == null ? Upstream.Heirs.NONE : upstream.heirs();
    }

    public TableDef with(Upstream other) {
        return new TableDef(
                id, source, name, columns, primaryKey, backfill, dropped, other, generation, keyName, notes);
    }

    /** The places of the columns that have not been dropped. */
    public List<Integer> visiblePlaces() {
        return IntStream.range(0, columns.size())
                .boxed()
                .filter(place -> !dropped.contains(place))
                .toList();
    }

    public List<ColumnDef> visibleColumns() {
        return visiblePlaces().stream().map(columns::get).toList();
    }

    /** How many columns it was created with, which every row has. */
    public int firstWidth() {
        return columns.size() - backfill.size();
    }

    /** A column's value in the rows that were stored before it was added. */
    public Datum backfillOf(int place) {
        return place < firstWidth() ? Datum.NULL : backfill.get(place - firstWidth());
    }

    /**
     * Whether a plan may rely on the column having no NULL. A NOT NULL column without a default can be added only to an
     * empty table, but rows from before that remain in its source's log.
     */
    public boolean neverNull(int place) {
        return columns.get(place).notNull()
                && (place < firstWidth() || !backfillOf(place).isNull());
    }

    public TableDef withColumn(ColumnDef column, Datum valueInOldRows) {
        return new TableDef(
                id,
                source,
                name,
                append(columns, column),
                primaryKey,
                append(backfill, valueInOldRows),
                dropped,
                upstream,
                generation,
                keyName,
                notes);
    }

    /** Stored rows keep their values, also those that they have by {@link #backfillOf}. */
    public TableDef withDefault(int place, @Nullable Expr value) {
        List<ColumnDef> next = new ArrayList<>(columns);
        next.set(place, columns.get(place).withDefault(value));
        return new TableDef(
                id, source, name, next, primaryKey, backfill, dropped, upstream, generation, keyName, notes);
    }

    /** The places of the columns that an insert which was planned under that definition would give another default than this one does. */
    public List<Integer> defaultsChangedSince(TableDef earlier) {
        return visiblePlaces().stream()
                .filter(place -> place < earlier.columns.size()
                        ? !Objects.equals(
                                columns.get(place).defaultValue(),
                                earlier.columns.get(place).defaultValue())
                        : !defaultsToBackfill(place))
                .toList();
    }

    private boolean defaultsToBackfill(int place) {
        Expr value = columns.get(place).defaultValue();
        return value == null
                ? backfillOf(place).isNull()
                : Evaluator.fold(value) instanceof Expr.Literal constant
                        && constant.value().equals(backfillOf(place));
    }

    /** Whether every stored row has the same value at this place under both definitions. DDL that is rolled back frees its column's place for another. */
    public boolean readsAlike(TableDef other, int place) {
        return place < columns.size()
                && place < other.columns.size()
                && columns.get(place).type().equals(other.columns.get(place).type())
                && backfillOf(place).equals(other.backfillOf(place));
    }

    /** Whether a row's key may hold a NULL, as in a rollup. */
    public boolean hasNullableKey() {
        return primaryKey.stream().anyMatch(place -> !columns.get(place).notNull());
    }

    /** What finds a row by a part of its own key. */
    public Comparison keyComparison() {
        return hasNullableKey() ? Comparison.NOT_DISTINCT : Comparison.EQUAL;
    }

    public TableDef withoutColumn(int place) {
        List<ColumnDef> next = new ArrayList<>(columns);
        // PostgreSQL's name for it.
        next.set(
                place,
                ColumnDef.of(
                        "........pg.dropped." + (place + 1) + "........",
                        columns.get(place).type()));
        return new TableDef(
                id,
                source,
                name,
                next,
                primaryKey,
                backfill,
                append(dropped, place),
                upstream,
                generation,
                keyName,
                notes);
    }

    /** Whether this is that revision, or was made from it. Defaults don't count, since no stored row depends on them. */
    public boolean descendsFrom(TableDef earlier) {
        return earlier.columns.size() <= columns.size()
                && dropped.containsAll(earlier.dropped)
                && IntStream.range(0, earlier.columns.size())
                        .allMatch(place -> backfillOf(place).equals(earlier.backfillOf(place))
                                && (dropped.contains(place)
                                        || columns.get(place)
                                                .withDefault(null)
                                                .equals(earlier.columns
                                                        .get(place)
                                                        .withDefault(null))));
    }

    private static <T> List<T> append(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
