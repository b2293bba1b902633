package io.freshet.catalog;

import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.Hashing;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.Tombstones;
import io.freshet.core.Versions;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.ZonePins;
import io.freshet.expr.value.EarlierZones;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.InheritedOrders;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One definition of a materialized view.
 *
 * @param id a random 63-bit number: the view's incarnation, which workers compute and stores keep
 * @param storedName the name that it was made under. Stores know it by that for good, so that renaming it moves no rows.
 * @param sql the text of its query
 * @param sources the sources that it reads, directly or through other views, in alphabetical order; empty for a view
 *     of constants
 * @param relation the id of the view's first definition. Grants and indexes belong to it, so they outlast a replacement.
 * @param since where it took over from an earlier definition, if it has
 * @param references what the names in its query meant, once its plan no longer shows that
 * @param failure why it can't be planned, as when PostgreSQL has changed its tables. Its plan then only raises that.
 * @param timeZone that of the session that made it; null for UTC
 * @param dialect the cluster version at which its query means this plan. Releases before 0.4.0 wrote something else, which a view that
 *     reads one of theirs takes over; null for 0.1.0
 * @param writtenAt the time that {@code 'now'} in its query stands for; null if that moves, as it did before dialect 3
 * @param called its name now; null if that is the stored one, in {@code public}
 * @param wording null before format 5
 * @param needsConsent true if it slows the writers only of tables that its owner may write. Null if it was written before version 7, and slows any.
 */
public record ViewDef(
        long id,
        String storedName,
        String sql,
        List<ColumnDef> columns,
        Plan plan,
        List<String> sources,
        long relation,
        @Nullable Switch since,
        @Nullable List<Reference> references,
        @Nullable String failure,
        @Nullable String timeZone,
        @Nullable String dialect,
        @Nullable Long writtenAt,
        @Nullable QualifiedName called,
        @Nullable Wording wording,
        @Nullable Boolean needsConsent) {

    /** Lower ids are kept for what is built in. */
    private static final long DERIVED_ID_BIT = 1L << 62;

    /**
     * The point in the log of moments that divides two definitions.
     *
     * @param predecessor the id of the earlier one
     * @param seq the last moment at which the earlier one counts
     * @param frontier the earlier one's frontier there
     * @param tombstones that frontier, and the last ones of the definitions before it
     * @param unambiguous whether a client that has rows at {@code frontier} has the later one's; null before format 4
     */
    public record Switch(
            long predecessor,
            long seq,
            Frontier frontier,
            Tombstones tombstones,
            @Nullable Boolean unambiguous) {
        /** Whether a client with this frontier may have rows that are not the later definition's. */
        public boolean mayHaveEarlierRows(Frontier at) {
            return tombstones.cover(at) && !(Boolean.TRUE.equals(unambiguous) && at.equals(frontier));
        }

        long furthestOn(String source) {
            return tombstones.frontiers().stream()
                    .filter(last -> last.has(source))
                    .mapToLong(last -> last.position(source))
                    .max()
                    .orElse(0);
        }

        /** As if the earlier definitions had got nowhere on this source. */
        Switch forgetting(String source) {
            Tombstones rest = new Tombstones(tombstones.frontiers().stream()
                    .map(last -> last.has(source) ? last.without(source).join(Frontier.of(source, 0)) : last)
                    .toList());
            return new Switch(predecessor, seq, frontier, rest, unambiguous);
        }
    }

    public ViewDef {
        columns = List.copyOf(columns);
        sources = List.copyOf(sources);
    }

    /** A definition with no more than format 4 kept. */
    public ViewDef(
            long id,
            String name,
            String sql,
            List<ColumnDef> columns,
            Plan plan,
            List<String> sources,
            long relation,
            @Nullable Switch since,
            @Nullable List<Reference> references,
            @Nullable String failure,
            @Nullable String timeZone,
            @Nullable String dialect,
            @Nullable Long writtenAt) {
        this(
                id,
                name,
                sql,
                columns,
                plan,
                sources,
                relation,
                since,
                references,
                failure,
                timeZone,
                dialect,
                writtenAt,
                null,
                null,
                null);
    }

    /** A definition as a statement gives it. */
    public ViewDef(
            long id,
            String name,
            String sql,
            List<ColumnDef> columns,
            Plan plan,
            List<String> sources,
            long relation,
            @Nullable Switch since) {
        this(id, name, sql, columns, plan, sources, relation, since, null, null, null, null);
    }

    /** A definition that this build has planned. */
    public ViewDef(
            long id,
            String name,
            String sql,
            List<ColumnDef> columns,
            Plan plan,
            List<String> sources,
            long relation,
            @Nullable Switch since,
            @Nullable List<Reference> references,
            @Nullable String failure,
            @Nullable String timeZone,
            @Nullable Long writtenAt) {
        this(
                id,
                name,
                sql,
                columns,
                plan,
                sources,
                relation,
                since,
                references,
                failure,
                timeZone,
                Integer.toString(ClusterVersion.spoken()),
                writtenAt);
    }

    /** A view's first definition. */
    public ViewDef(long id, String name, String sql, List<ColumnDef> columns, Plan plan, List<String> sources) {
        this(id, name, sql, columns, plan, sources, id, null);
    }

    public QualifiedName qualifiedName() {
        return called == null ? new QualifiedName(Catalog.PUBLIC, storedName) : called;
    }

    /** With its schema, unless that is {@code public}. */
    public String name() {
        return called == null ? storedName : called.toString();
    }

    public Wording words() {
        return wording == null ? Wording.NONE : wording;
    }

    /** This definition, as one of the view with this relation and these names. */
    public ViewDef of(long otherRelation, String stored, QualifiedName name) {
        ViewCopy copy = new ViewCopy(this);
        copy.storedName = stored;
        copy.relation = otherRelation;
        copy.called = name.equals(new QualifiedName(Catalog.PUBLIC, stored)) ? null : name;
        return copy.made();
    }

    ViewDef renamed(QualifiedName name) {
        return of(relation, storedName, name);
    }

    public List<SqlType> types() {
        return ColumnDef.types(columns);
    }

    public Plan.ViewScan scan() {
        return new Plan.ViewScan(id, relation, name(), columns);
    }

    /** The last moment that belongs to an earlier definition, or 0. */
    public long switchSeq() {
        return since == null ? 0 : since.seq;
    }

    /** Whether this build computes its plan as it was meant. If not, nobody sees its rows, and it is replaced. */
    public boolean isOfThisDialect() {
        return version() >= Versions.OF_THIS_BUILD.oldest();
    }

    /** The cluster version at which its query means this plan, or 0 if a release before those planned it. */
    public int version() {
        return dialect == null || dialect.contains(" ") ? 0 : Integer.parseInt(dialect);
    }

    /** This definition as it is computed: with the zone rules of its version, however long it outlasts that. */
    public ViewDef pinned() {
        return EarlierZones.differAt(version())
                ? withPlan(id, plan.mapExpressions(expr -> ZonePins.pin(expr, version())), sources)
                : this;
    }

    /** Whether clients may see it at this moment. It was computed for a while before the switch, unseen. */
    public boolean isShownAt(Moment moment) {
        return isOfThisDialect()
                && (since == null
                        || (moment.seq() > since.seq && moment.frontier().covers(since.frontier)));
    }

    /** This definition without its past, for a new history, whose moments start again. */
    public ViewDef afresh() {
        return afresh(id);
    }

    /** The same, as another incarnation. */
    public ViewDef afresh(long newId) {
        return withPlan(newId, plan, sources);
    }

    /** An id for a later incarnation, which is the same whenever it is worked out with this salt. */
    public long derivedId(long salt) {
        return (Hashing.combine(id, salt) >>> 2) | DERIVED_ID_BIT;
    }

    /** What the names in its query mean. */
    public List<Reference> meanings() {
        return references != null ? references : Reference.of(InheritedOrders.ignored(plan));
    }

    /** One of its {@link #meanings}: lost, if the view needs or orders by something that has one of these identities. */
    public Reference without(Reference written, Set<Long> identities) {
        Predicate<Plan> loses = some -> Reference.of(some).stream()
                .anyMatch(read -> read.relation() == written.relation()
                        && read.without(identities).lost() != null);
        boolean losesOrder = !identities.isEmpty() && loses.test(plan) && !loses.test(InheritedOrders.ignored(plan));
        return written.without(losesOrder ? Set.of(written.relation()) : identities);
    }

    /**
     * The plan whose columns the catalog keeps from being dropped or changed. Releases 0.1.0 and 0.2.0 overlooked inherited
     * orders, and their changes may be replayed. Their views are planned again before anybody sees them.
     */
    Plan guardedPlan() {
        return hasLaxRules() ? InheritedOrders.ignored(plan) : plan;
    }

    /** Whether release 0.1.0 or 0.2.0 planned it. Their logs must be replayed by their own rules. */
    boolean hasLaxRules() {
        return dialect == null || dialect.startsWith("2 ");
    }

    public ViewDef withMeanings(List<Reference> meanings) {
        ViewCopy copy = new ViewCopy(this);
        copy.references = meanings;
        return copy.made();
    }

    /** This view, with the id, columns and plan that binding its query again has given. */
    public ViewDef replanned(ViewDef bound, List<Reference> meanings) {
        ViewCopy copy = new ViewCopy(this);
        copy.id = bound.id;
        copy.columns = bound.columns;
        copy.plan = bound.plan;
        copy.sources = bound.sources;
        copy.since = null;
        copy.references = meanings;
        copy.failure = null;
        copy.dialect = bound.dialect;
        copy.wording = bound.wording;
        return copy.made();
    }

    /** A definition that fails. It keeps its sources, so that a read still waits for the frontier that it asks for. */
    public ViewDef failed(long newId, String reason) {
        String advice = meanings().stream().anyMatch(reference -> reference.lost() != null)
                ? ". Mend it with CREATE OR REPLACE, or accept the tables that have the names now with ALTER SOURCE ... REATTACH"
                : ". Put back what it reads, or mend it with CREATE OR REPLACE";
        return failing(newId, reason, advice, sources);
    }

    /**
     * A definition that holds this new view's name and columns until a switch brings what it reads. It only fails, and has no
     * sources, so that no change of one plans it again.
     */
    public ViewDef standIn() {
        String reason = "materialized view " + name() + " reads a new definition that has not taken over";
        return failing(id, reason, ". If that was given up, mend it with CREATE OR REPLACE", List.of());
    }

    private ViewDef failing(long newId, String reason, String advice, List<String> awaited) {
        SqlError error = new SqlError(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason + advice);
        Plan row = new Plan.Values(
                types(), List.of(types().stream().<Expr>map(Exprs::nullOf).toList()));
        Plan raising = new Plan.Filter(row, new Expr.Literal(new Datum.Failure(error), SqlType.BOOLEAN));
        ViewCopy copy = new ViewCopy(this);
        copy.id = newId;
        copy.plan = raising;
        copy.sources = awaited;
        copy.since = null;
        copy.references = meanings();
        copy.failure = reason;
        copy.dialect = Integer.toString(ClusterVersion.spoken());
        return copy.made();
    }

    ViewDef withPlan(long newId, Plan newPlan, List<String> newSources) {
        ViewCopy copy = new ViewCopy(this);
        copy.id = newId;
        copy.plan = newPlan;
        copy.sources = failure == null ? newSources : sources;
        copy.since = null;
        copy.references = newPlan.equals(plan) ? references : meanings();
        return copy.made();
    }

    /** Workers compute a view from the plans of those that it reads, so it is outdated if one of them is. */
    ViewDef reading(Function<Plan.ViewScan, ViewDef> definitions) {
        return plan.find(Plan.ViewScan.class).stream()
                .map(definitions)
                .filter(input ->
                        (isOfThisDialect() && !input.isOfThisDialect()) || (!hasLaxRules() && input.hasLaxRules()))
                .findFirst()
                .map(input -> withDialect(input.dialect))
                .orElse(this);
    }

    private ViewDef withDialect(@Nullable String other) {
        ViewCopy copy = new ViewCopy(this);
        copy.dialect = other;
        return copy.made();
    }

    /** This definition, whose query means the same at that cluster version. */
    public ViewDef atVersion(int version) {
        return withDialect(Integer.toString(version));
    }

    /** This definition, having taken over from {@code earlier} after a moment of the earlier one's sources. */
    ViewDef succeeding(ViewDef earlier, long seq, Frontier frontier, boolean unambiguous) {
        boolean wasAmbiguous = earlier.since != null && earlier.since.mayHaveEarlierRows(frontier);
        Tombstones before = earlier.since == null ? Tombstones.NONE : earlier.since.tombstones;
        return withSwitch(new Switch(earlier.id, seq, frontier, before.with(frontier), unambiguous && !wasAmbiguous));
    }

    /** Whether this is that definition, as far as can be told without looking into it, but for where it took over. */
    @SuppressWarnings("ReferenceEquality")
    boolean isCopyOf(ViewDef other) {
        return plan == other.plan && references == other.references && equals(other.withSwitch(since));
    }

    /** Whether one statement wrote both, so that one is the other planned again. */
    public boolean isWrittenAs(ViewDef other) {
        return sql.equals(other.sql) && Objects.equals(writtenAt, other.writtenAt);
    }

    /** The materialized views that its plan reads. */
    Stream<Long> scannedRelations() {
        return plan.find(Plan.ViewScan.class).stream().map(Plan.ViewScan::relation);
    }

    ViewDef withSwitch(@Nullable Switch point) {
        ViewCopy copy = new ViewCopy(this);
        copy.since = point;
        return copy.made();
    }

    /** With the same names and types, and the same ids for their labels. */
    public boolean hasColumnsOf(ViewDef other) {
        return columns.equals(other.columns) && ColumnDef.labelIds(types()).equals(ColumnDef.labelIds(other.types()));
    }

    /** Whether it has the other's text and plan. */
    public boolean isPlannedAs(ViewDef other) {
        return hasTextOf(other) && plan.equals(other.plan);
    }

    /** Whether a new view says just what this one does. Their plans may differ, since sizes choose the order of joins. */
    boolean meansTheSameAs(ViewDef made) {
        return isPlannedAs(made)
                || (hasTextOf(made)
                        && failure == null
                        && meanings().equals(made.meanings())
                        && !made.words().mayFixTime());
    }

    private boolean hasTextOf(ViewDef other) {
        return Objects.equals(dialect, other.dialect)
                && sql.equals(other.sql)
                && words().editions().equals(other.words().editions())
                && columns.equals(other.columns);
    }
}
