package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.InheritedOrders;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Extension;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The names of a view's query while it is bound again. Each stands for the same table or column as before, whatever that
 * is called now; or, if that is gone, for whatever now has the name.
 */
final class References {
    enum Purpose {
        REPLANNING,
        /** See {@link #isTrial}. */
        TRIAL,
        INLINING
    }

    private final Context context;
    private final List<Reference> references;
    private final UnaryOperator<ViewDef> replanned;
    private final Purpose purpose;

    /** The names of the needed columns that are gone, by the failures that stand for them. */
    private final Map<Expr, String> missed = new LinkedHashMap<>();

    /** Likewise for all the columns that are gone. Only in a trial does a failure stand for each. */
    private final Map<Expr, String> absent = new LinkedHashMap<>();

    private boolean seesPresentColumns;
    private boolean sawOtherColumns;

    /** @param replanned gives the definition that a view is about to have */
    References(Context context, List<Reference> references, UnaryOperator<ViewDef> replanned, Purpose purpose) {
        this.purpose = purpose;
        this.context = context;
        this.references = new ArrayList<>(references);
        this.replanned = replanned;
    }

    /** The same names, for a text that also sees the columns that its inputs have gained. See {@link QuotedBodies}. */
    References withPresentColumns() {
        References present = new References(context, references, replanned, purpose);
        present.seesPresentColumns = true;
        return present;
    }

    boolean sawOtherColumns() {
        return sawOtherColumns;
    }

    /** With the identities that the names were last found to have. */
    List<Reference> current() {
        return List.copyOf(references);
    }

    /**
     * Whether the query is bound only for {@link #orderedByAbsent}. That leaves out the order that just keeps one outer row's
     * results together, which does as well with the columns that are left.
     */
    boolean isTrial() {
        return purpose == Purpose.TRIAL;
    }

    /** Whether the text is a materialized view's, which may name what has been dropped, or be one that an earlier release let through. */
    static boolean isLenient(Context context) {
        return context.references != null && context.references.purpose != Purpose.INLINING;
    }

    /** What gives the definition that a view is about to have. */
    static UnaryOperator<ViewDef> replannedIn(Context context) {
        return context.references == null ? UnaryOperator.identity() : context.references.replanned;
    }

    boolean lacksColumns() {
        return !absent.isEmpty();
    }

    /** The error for a window of a trial's plan that inherits its order from a column that is gone. A failure there would only sort last. */
    Optional<SqlException> orderedByAbsent(Plan plan) {
        Plan unordered = InheritedOrders.ignored(plan);
        return absent.entrySet().stream()
                .filter(column ->
                        ColumnUse.evaluates(plan, column.getKey()) && !ColumnUse.evaluates(unordered, column.getKey()))
                .findFirst()
                .map(column -> gone(SqlState.UNDEFINED_COLUMN, column.getValue()));
    }

    /** The id of the relation that a name has been found to mean. */
    Optional<Long> idOf(QualifiedName name) {
        return references.stream()
                .filter(each -> each.isCalled(name))
                .findFirst()
                .map(Reference::relation);
    }

    Optional<Input> scan(QualifiedName name, boolean only) {
        return IntStream.range(0, references.size())
                .filter(i -> references.get(i).isCalled(name))
                .boxed()
                .findFirst()
                .map(i -> references.get(i).isOfView() ? view(name, references.get(i)) : table(name, i, only));
    }

    /** Where several tables had one identity, a name means the one that the plan reads under it, or else whichever has it. */
    static List<Reference> toldApart(List<Reference> references, Plan plan, Catalog catalog) {
        List<TableDef> read = Lists.map(plan.find(Plan.TableScan.class), Plan.TableScan::table);
        return Lists.map(
                references,
                written -> read.stream()
                        .filter(table -> table.relation() == written.relation()
                                && table.name().equals(written.name()))
                        .findFirst()
                        .map(table -> written.with(catalog.relationOf(table), written.columns()))
                        .orElse(written));
    }

    static void checkKnown(Reference written) {
        if (written.lost() != null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "since a restore or an upgrade, it can't be told whether " + written.schema() + "." + written.name()
                            + " has the table, columns and labels that it read");
        }
    }

    static Optional<ViewDef> viewOf(Reference written, Catalog catalog) {
        return catalog.viewOfRelation(written.relation()).or(() -> catalog.view(written.name()));
    }

    private Input view(QualifiedName name, Reference written) {
        Input now = context.catalog().inlined(written.relation()).orElse(null) instanceof InlinedDef.PlainView plain
                ? new PlainViews(context).scanInput(plain)
                : new Relations(context)
                        .scan(replanned.apply(viewOf(written, context.catalog())
                                .orElseThrow(
                                        () -> gone(SqlState.UNDEFINED_TABLE, "materialized view " + written.name()))));
        List<String> columns = Field.names(now.names().fields());
        return under(name, written, now, Lists.map(written.columns(), column -> columns.indexOf(column.name())));
    }

    private Input table(QualifiedName name, int index, boolean only) {
        Reference written = references.get(index);
        TableDef table =
                written.tableIn(context.catalog()).orElseThrow(() -> gone(SqlState.UNDEFINED_TABLE, "table " + name));
        references.set(index, written.foundIn(table, context.catalog()));
        return under(
                name,
                written,
                new Relations(context).scan(table, only),
                Lists.map(written.columns(), column -> written.fieldOf(column, table, context.catalog())));
    }

    /** @param fields for each column that the query knows, which of the input's it is, or -1 */
    private Input under(QualifiedName called, Reference written, Input now, List<Integer> fields) {
        Namespace.Range range = now.names().ranges().getFirst();
        List<Field> known = new ArrayList<>();
        Extension rows = new Extension(now.rel(), context.ids);
        for (int place = 0; place < fields.size(); place++) {
            Reference.Column column = written.columns().get(place);
            int field = fields.get(place);
            if (field < 0 && !column.needed() && seesPresentColumns) {
                sawOtherColumns = true;
                continue;
            }
            String name = "column " + column.name() + " of " + written.schema() + "." + written.name();
            if (field < 0 && column.needed() && written.isOfView()) {
                throw gone(SqlState.UNDEFINED_COLUMN, name);
            }
            known.add(new Field(
                    column.name(),
                    field < 0
                            ? standIn(written, column, name, rows)
                            : range.fields().get(field).value()));
        }
        if (seesPresentColumns) {
            List<String> taken = Field.names(known);
            sawOtherColumns |= known.addAll(IntStream.range(0, range.fields().size())
                    .filter(field -> !fields.contains(field))
                    .mapToObj(range.fields()::get)
                    .filter(added -> !taken.contains(added.name())
                            && context.inlining.shows.test(written.relation(), added.name()))
                    .toList());
        }
        context.rows.noteRelation(known, range.fields());
        return new Input(
                rows.rel(),
                Namespace.of(new Namespace.Range(called.schema(), called.name(), known, range.keys())),
                now.order());
    }

    /** A column that was needed may have been so only as a part of its table's whole row, which then does without it. */
    void requireNoneMissedBy(Plan plan) {
        missed.forEach((standIn, name) -> {
            if (!ColumnUse.usesWholeRows(plan) || ColumnUse.evaluates(InheritedOrders.ignored(plan), standIn)) {
                throw gone(SqlState.UNDEFINED_COLUMN, name);
            }
        });
    }

    /**
     * For a column that is gone. If it was not needed, the query may still test a table's for NULL, if it could not be NULL. So this
     * is then never NULL either. It fails whatever takes its value.
     */
    private Expr standIn(Reference written, Reference.Column column, String name, Extension rows) {
        if (context.restates()) {
            return StandIns.of(column.type(), written.isOfView(), context);
        }
        if (column.needed()) {
            // Nothing is known of this one, so any use of it stays in the plan.
            Expr failing = Resolver.raise(SqlState.UNDEFINED_COLUMN, name + " has been dropped", SqlType.BOOLEAN);
            missed.put(failing, name);
            absent.put(failing, name);
            return rows.column(Conditions.choose(
                    failing, Exprs.nullOf(column.type()), Exprs.nullOf(column.type()), column.type()));
        }
        Expr failing =
                Resolver.raise(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, name + " has been dropped", column.type());
        absent.put(failing, name);
        return written.isOfView() && !isTrial() ? Exprs.nullOf(column.type()) : rows.column(failing);
    }

    private static SqlException gone(SqlState state, String what) {
        return new SqlException(state, what + " has been dropped, or is no longer followed");
    }
}
