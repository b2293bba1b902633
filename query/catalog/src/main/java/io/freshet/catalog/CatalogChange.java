package io.freshet.catalog;

import io.freshet.catalog.access.RoleChange;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One step of DDL. A statement's steps are applied together or not at all. */
public sealed interface CatalogChange permits Premise, CatalogChange.Step {
    /** Unlike a premise, it changes something. */
    sealed interface Step extends CatalogChange {}

    @Tag(1)
    record CreateSource(SourceDef source) implements Step {}

    /** Adds a built-in source, whose nodes have joined the cluster. */
    @Tag(200)
    record CreateBuiltIn(String name) implements Step {}

    /** Makes this the definition of the source with its id. */
    @Tag(2)
    record AlterSource(SourceDef source) implements Step {}

    /** Drops a PostgreSQL source with its tables. */
    @Tag(3)
    record DropSource(long id) implements Step {}

    @Tag(4)
    record CreateTable(TableDef table) implements Step {}

    /** Makes this the table's definition. It must have been derived from the present one. */
    @Tag(5)
    record AlterTable(TableDef table) implements Step {}

    @Tag(6)
    record DropTable(long id) implements Step {}

    /**
     * Decides the DDL that fenced a table at this {@link TableDef#generation}, and fails if that has been decided. With
     * the DDL's changes it commits them. On its own it aborts them.
     *
     * @param joint the number under which the source holds rows that commit with the DDL, if it does
     */
    @Tag(19)
    record PassFence(long table, int generation, @Nullable Long joint) implements Step {}

    /**
     * Makes these a PostgreSQL source's tables. The views that they no longer suit get new definitions, and are frozen
     * or closed at once.
     *
     * @param revision rises with each change to the tables, so that a deposed capture leader can't bring old ones back
     * @param lost the identities of tables, columns and labels that can't be told from others. It is null in a log of
     *     format 4 or earlier, whose replay must freeze no view.
     * @param apart true if frozen views switch each by itself, and unrelated replacements go on. It is null before version 6.
     */
    @Tag(7)
    record FollowTables(
            long source,
            long revision,
            List<TableDef> tables,
            List<Replanned> views,
            @Nullable List<Long> lost,
            @Nullable Boolean apart)
            implements Step {
        public FollowTables(long source, long revision, List<TableDef> tables, List<Replanned> views) {
            this(source, revision, tables, views, null, null);
        }
    }

    /** A new definition, made from the one with the id {@code predecessor}. */
    record Replanned(long predecessor, ViewDef view) {}

    @Tag(8)
    record CreateView(ViewDef view) implements Step {}

    /** Drops the view with this {@link ViewDef#relation}. */
    @Tag(9)
    record DropView(long id) implements Step {}

    @Tag(10)
    record CreateIndex(IndexDef index) implements Step {}

    @Tag(11)
    record DropIndex(long id) implements Step {}

    @Tag(12)
    record ChangeRole(RoleChange change) implements Step {}

    @Tag(60)
    record CreateSchema(SchemaDef schema) implements Step {}

    /** It must be empty. */
    @Tag(61)
    record DropSchema(long id) implements Step {}

    /** Makes a plain view or function, or replaces the one with its id. */
    @Tag(62)
    record DefineInlined(InlinedDef definition) implements Step {}

    @Tag(63)
    record DropInlined(long id) implements Step {}

    @Tag(70)
    record CreateSink(SinkDef sink) implements Step {}

    /** Makes this the definition of the sink with its id. */
    @Tag(71)
    record AlterSink(SinkDef sink) implements Step {}

    @Tag(72)
    record DropSink(long id) implements Step {}

    /** Gives an object another name. That of a schema is in no schema. */
    @Tag(64)
    record Rename(long object, @Nullable String schema, String name) implements Step {}

    /** The view {@code kept} takes this name, and the other's owner, grants, comments and indexes. The other takes all of those from it. */
    @Tag(90)
    record Trade(long kept, long other, QualifiedName name) implements Step {}

    /** Has the view that the next change drops {@link KeptViews kept}, if it can be. */
    @Tag(131)
    record KeepDropped(long object) implements Step {}

    /** Forgets the views that have been kept since this version of the catalog. */
    @Tag(132)
    record ForgetKept(long droppedIn) implements Step {}

    @Tag(65)
    record SetProperty(Property property) implements Step {}

    @Tag(66)
    record UnsetProperty(CatalogEntry.Key key) implements Step {}

    /** Says that the log of moments has all the rows that a source had committed by this version of the catalog. */
    @Tag(143)
    @Since(Property.BirthRecord.SINCE)
    record PlaceBirths(String source, long version) implements Step {}

    /** Says that the log of moments may lack commits of these sources that came before the batch. */
    @Tag(144)
    @Since(Property.BirthRecord.SINCE)
    record DeferBirths(List<String> sources) implements Step {}

    /** The steps of replacing views, in their order. See {@link Replacements}. */
    sealed interface Replacing extends Step {}

    /** Asks for a new definition of the view with the same relation. Its id names the request. */
    @Tag(13)
    record ReplaceView(ViewDef view) implements Replacing {}

    /** Ties the requests that came before it in its batch together: if one is overtaken, all are given up. */
    @Tag(21)
    record ReplaceAllOrNone() implements Replacing {}

    /** Has the requests that came before it in its batch computed, for a transaction that will make them again when it commits. */
    @Tag(100)
    record PrepareViews() implements Replacing {}

    /** Gives up the requests that were prepared with this one, unless they have ended. */
    @Tag(101)
    record WithdrawViews(long id, SqlError reason) implements Replacing {}

    /** Closes the switches of its batch's requests, however far their drafts are. Only the controller adds it. */
    @Tag(102)
    record SwitchAtOnce() implements Replacing {}

    /** Asks for a new plan of an outdated view, unless the definition that it was made from is gone or being replaced. It waits for no other request of its batch. */
    @Tag(14)
    record RenewView(Replanned renewed) implements Replacing {}

    /** Notes that a definition means the same at a later cluster version, unless it is gone or being replaced. Nothing is computed again. */
    @Tag(80)
    record KeepView(long id, int version) implements Replacing {}

    /** Gives up the transaction that this request or draft is for, unless it is closing, and any others that can't do without it. */
    @Tag(15)
    record AbandonDrafts(long id, SqlError reason) implements Replacing {}

    /** Tells the stores to show no more of the definitions that these drafts replace, if they are one whole switch. */
    @Tag(16)
    record CloseViews(List<Long> drafts) implements Replacing {}

    /** As many {@link CloseViews} at the cost of one, since an upgrade replaces every view. */
    @Tag(30)
    record CloseSwitches(List<List<Long>> switches) implements Replacing {}

    /**
     * Gives closing drafts their views' names.
     *
     * @param seq the last logged moment
     * @param frontiers for each draft's id, the furthest frontier that its predecessor can have reached
     * @param unambiguous the drafts whose predecessors showed no other rows than theirs at that frontier; null before format 4
     */
    @Tag(17)
    record SwitchViews(
            long seq,
            Map<Long, Frontier> frontiers,
            @Nullable List<Long> unambiguous) implements Replacing {
        public SwitchViews(long seq, Map<Long, Frontier> frontiers) {
            this(seq, frontiers, null);
        }
    }

    /** Stops computing a definition that has been replaced. */
    @Tag(18)
    record ForgetRetired(long id) implements Replacing {}

    /** Whether nothing is left of a transaction with these changes if its replacements are given up. Staged rows count, by their {@link PassFence}. */
    static boolean onlyReplace(List<CatalogChange> changes) {
        return changes.stream().allMatch(change -> change instanceof Replacing || change instanceof Premise);
    }

    /** The relation whose {@link ExpiryRule} it changes, unless it only drops a table. */
    default Optional<Long> ruledTable() {
        return switch (this) {
            case SetProperty(Property.Expiry expiry) -> Optional.of(expiry.object());
            case SetProperty(Property.Rollup rollup) -> Optional.of(rollup.from());
            case UnsetProperty(CatalogEntry.Key key)
            when key.kind() == CatalogEntry.Kind.EXPIRY -> Optional.of(key.id());
            default -> Optional.empty();
        };
    }

    /** The id of the sink that it stops or drops. */
    default Optional<Long> endedSink() {
        return switch (this) {
            case DropSink(long id) -> Optional.of(id);
            case AlterSink(SinkDef sink) when sink.isStopped() -> Optional.of(sink.id());
            default -> Optional.empty();
        };
    }

    /** The materialized views that the query which it defines reads, if it defines one. */
    default Stream<ViewDef> inputsIn(Catalog catalog) {
        List<Reference> read = switch (this) {
            case CreateView(ViewDef view) -> view.meanings();
            case ReplaceView(ViewDef view) -> view.meanings();
            case DefineInlined(InlinedDef definition) -> definition.query().references();
            default -> List.of();
        };
        return read.stream()
                .filter(Reference::isOfView)
                .flatMap(input -> catalog.viewOfRelation(input.relation()).stream());
    }
}
