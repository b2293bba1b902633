package io.freshet.catalog;

import io.freshet.catalog.access.Revocation;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.TableNotes;
import io.freshet.plan.Upstream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Makes a batch of changes to a fresh copy of a catalog, and refuses those that would leave it inconsistent. */
final class CatalogEdit {
    private final Catalog next;
    private final List<RoleChange> roleChanges = new ArrayList<>();

    private final FormerNames formerNames;
    private final Renaming renaming;
    private final SinkRules sinks;

    /** The objects that clients have dropped or redefined. */
    private final Set<Long> changed = new HashSet<>();

    private boolean knowsDependents;
    private boolean hasPremises;
    private boolean switchesAtOnce;

    CatalogEdit(Catalog next) {
        this.next = next;
        this.formerNames = new FormerNames(next);
        this.renaming = new Renaming(next);
        this.sinks = new SinkRules(next);
    }

    private void make(CatalogChange change) {
        // So a transaction that drops a column conflicts with one whose rule uses it.
        change.ruledTable().ifPresent(this::raiseVersion);
        switch (change) {
            case Premise.KnowsDependents _ -> knowsDependents = true;
            case Premise premise -> {
                settleRoles();
                premise.require(next);
                hasPremises = true;
            }
            case CatalogChange.CreateSource(SourceDef source) -> create(source);
            case CatalogChange.CreateBuiltIn(String name) -> {
                next.requireNoSource(name);
                next.sources.add(name);
            }
            case CatalogChange.AlterSource(SourceDef source) ->
                followed(source.id()).ifPresent(old -> {
                    next.followed.put(old.name(), source);
                    raiseVersion(old.id());
                });
            case CatalogChange.DropSource(long id) -> followed(id).ifPresent(this::drop);
            case CatalogChange.CreateTable(TableDef table) -> create(table);
            case CatalogChange.AlterTable(TableDef table) -> alter(table);
            case CatalogChange.DropTable(long id) ->
                next.table(id).or(() -> DeclaredTables.ofRelation(next, id)).ifPresent(this::drop);
            case CatalogChange.PassFence fence -> pass(fence);
            case CatalogChange.FollowTables follow ->
                followed(follow.source()).ifPresent(source -> follow(source, follow));
            case CatalogChange.CreateView(ViewDef view) -> create(view);
            case CatalogChange.DropView(long id) -> next.viewOfRelation(id).ifPresent(this::drop);
            case CatalogChange.Replacing step -> replace(step);
            case CatalogChange.CreateIndex(IndexDef index) -> create(index);
            case CatalogChange.DropIndex(long id) -> next.indexes.remove(id);
            case CatalogChange.CreateSink(SinkDef sink) -> sinks.create(sink, hasPremises);
            case CatalogChange.AlterSink(SinkDef sink) -> {
                sinks.alter(sink);
                raiseVersion(sink.id());
            }
            case CatalogChange.DropSink(long id) -> next.sinks.remove(id);
            case CatalogChange.CreateSchema(SchemaDef schema) -> {
                next.requireNoSchema(schema.name());
                next.add(schema);
            }
            case CatalogChange.DropSchema(long id) -> next.object(id).ifPresent(this::dropSchema);
            case CatalogChange.DefineInlined(InlinedDef definition) -> define(definition);
            case CatalogChange.DropInlined(long id) -> next.inlined(id).ifPresent(this::drop);
            case CatalogChange.Rename rename -> renaming.make(rename);
            case CatalogChange.Trade trade -> {
                settleRoles();
                new Twins(next).steps(trade).forEach(this::make);
            }
            case CatalogChange.KeepDropped(long id) -> next.kept.keep(id);
            case CatalogChange.ForgetKept(long version) -> next.kept.forget(kept -> kept.droppedIn() == version);
            case CatalogChange.SetProperty(Property property) -> set(property);
            case CatalogChange.UnsetProperty(CatalogEntry.Key key) -> next.properties.remove(key);
            case CatalogChange.ChangeRole(RoleChange role) -> {
                roleChanges.add(role);
                if (role instanceof RoleChange.RevokeByName(long id, Revocation revocation)) {
                    revoke(id, revocation);
                }
            }
        }
    }

    void make(List<CatalogChange> changes) {
        changes.forEach(this::make);
        renaming.settle();
        next.replacements.settle(next.version());
        if (switchesAtOnce) {
            next.replacements.commit(next.version());
        }
        next.kept.settle(changed);
        next.indexes.values().removeIf(index -> !isIndexable(index));
        sinks.requireViews(this::dependedOn);
        settleRoles();
        next.properties.values().removeIf(property -> !property.belongsIn(next));
        if (!changed.isEmpty()) {
            new InlinedInputs(next, this::dependedOn).check(changed);
            next.properties(Property.Rollup.class)
                    .filter(rollup -> !next.hasRelation(rollup.from()))
                    .findFirst()
                    .ifPresent(rollup -> {
                        throw dependedOn(
                                "the table",
                                next.object(rollup.object()).orElseThrow().toString());
                    });
        }
        next.properties(Property.Owner.class)
                .filter(owner -> next.roles.find(owner.role()).isEmpty())
                .findFirst()
                .ifPresent(owner -> {
                    throw new SqlError(
                                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                                    "a role cannot be dropped while it owns "
                                            + next.object(owner.object()).orElseThrow(),
                                    "Use REASSIGN OWNED or DROP OWNED first.")
                            .toException();
                });
    }

    /** Copying the roles is dear, so their changes wait until something reads them. */
    private void settleRoles() {
        next.roles = next.roles.apply(
                roleChanges,
                object -> next.hasRelation(object)
                        || next.object(object)
                                .filter(found -> found.kind() != ObjectKind.ROLE)
                                .isPresent());
        roleChanges.clear();
    }

    private void set(Property property) {
        if (property instanceof Property.DefaultGrant rule && !next.properties.containsKey(rule.key())) {
            next.followed.values().forEach(source -> new FirstGrants(next, source).withhold(rule));
        }
        next.set(property);
    }

    private void raiseVersion(long object) {
        next.set(new Property.Version(object, next.versionOf(object) + 1));
    }

    private Optional<SourceDef> followed(long id) {
        return next.followed.values().stream()
                .filter(source -> source.id() == id)
                .findFirst();
    }

    private void create(SourceDef source) {
        if (followed(source.id()).isEmpty()) {
            next.requireNoSource(source.name());
            next.sources.add(source.name());
            next.followed.put(source.name(), source);
        }
    }

    private void drop(SourceDef source) {
        refuseIfAny(
                next.views().stream()
                        .filter(view -> view.sources().contains(source.name()))
                        .toList(),
                "source " + source.name());
        next.tablesOf(source.name()).forEach(this::drop);
        next.replacements.retired().stream()
                .filter(view -> view.sources().contains(source.name()))
                .forEach(view -> next.replacements.forget(view.id()));
        // Even one that doesn't read it may remember its positions.
        next.kept.forget(_ -> true);
        next.followedRevisions.remove(source.id());
        next.sources.remove(source.name());
        next.followed.remove(source.name());
        formerNames.leaveSource(source.name());
        roleChanges.add(new RoleChange.SettleRevocations(source.name(), Long.MAX_VALUE));
    }

    /** Gives a source these tables. A name that passes to another brings the revocations that wait for it. */
    private void setTables(SourceDef source, List<TableDef> tables, Set<Long> lost) {
        settleRoles();
        roleChanges.addAll(new FirstGrants(next, source).on(tables));
        tables.stream().filter(table -> !next.hasRelation(table.relation())).forEach(this::passComments);
        tables.stream()
                .filter(table -> next.table(table.source(), table.name()).isEmpty())
                .forEach(formerNames::takeTable);
        Map<Revocation, Optional<Long>> holders = new HashMap<>();
        next.roles().all().forEach(role -> role.unsettled().forEach(each -> holders.put(each, holderOf(each))));
        next.setTables(source.name(), tables, lost);
        for (RoleDef role : next.roles().all()) {
            role.unsettled().stream()
                    .filter(each -> !holderOf(each).equals(holders.get(each)))
                    .forEach(each -> revoke(role.id(), each));
        }
    }

    private void passComments(TableDef table) {
        Upstream upstream = table.upstream();
        Long namesake = upstream == null ? null : upstream.namesake();
        if (namesake != null) {
            next.properties(Property.Comment.class)
                    .filter(comment -> comment.object() == namesake)
                    .toList()
                    .forEach(comment ->
                            next.set(new Property.Comment(table.relation(), comment.column(), comment.text())));
        }
    }

    private void revoke(long role, Revocation revocation) {
        holderOf(revocation)
                .ifPresent(relation -> roleChanges.add(
                        new RoleChange.SetPrivileges(role, List.of(relation), revocation.privileges(), false)));
    }

    private Optional<Long> holderOf(Revocation revocation) {
        return next.table(revocation.source(), revocation.table()).map(next::relationOf);
    }

    private void follow(SourceDef source, CatalogChange.FollowTables change) {
        if (change.revision() < next.revisionOf(source)) {
            throw changedMeanwhile("source " + source.name());
        }
        next.followedRevisions.put(source.id(), change.revision());
        // Only views with names follow a change of their tables.
        next.kept.forget(kept -> kept.reads(source.name()));
        setTables(
                source,
                DeclaredTables.reconcile(next, source.name(), change.tables()),
                new HashSet<>(Objects.requireNonNullElse(change.lost(), List.of())));
        FollowedTables tables = new FollowedTables(next);
        Set<Long> replanned = new HashSet<>();
        for (CatalogChange.Replanned each : change.views()) {
            if (next.views.withId(each.predecessor()) == null) {
                throw changedMeanwhile("materialized view " + each.view().name());
            }
            requireTables(each.view());
            replanned.add(each.predecessor());
        }
        for (ViewDef view : next.views()) {
            if (!replanned.contains(view.id())
                    && (next.replacements.isFrozen(view.id())
                            ? !replanned.isEmpty()
                            : view.sources().contains(source.name()) && tables.isStale(view.guardedPlan()))) {
                throw changedMeanwhile("materialized view " + view.name());
            }
        }
        if (!replanned.isEmpty()
                || next.replacements.requested().stream()
                        .anyMatch(
                                view -> view.sources().contains(source.name()) && tables.isStale(view.guardedPlan()))) {
            next.replacements.force(source.name(), change, next.version(), tables);
        }
        if (change.lost() != null) {
            next.replacements.freezeRetired(tables::cannotStep);
        }
    }

    static SqlException changedMeanwhile(String what) {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE, "could not serialize access because " + what + " changed meanwhile");
    }

    private void create(TableDef table) {
        if (next.table(table.id()).isPresent()) {
            return;
        }
        if (!next.sources.contains(table.source())) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + table.source() + "\" does not exist");
        }
        if (next.relationNamed(new QualifiedName(table.source(), table.name())).isPresent()) {
            throw duplicate(table.name());
        }
        formerNames.takeTable(table);
        next.add(table);
    }

    private void alter(TableDef table) {
        TableDef current = next.table(table.id()).orElseThrow(() -> missing(table.qualifiedName()));
        if (current.descendsFrom(table)
                && current.awaitsKey() == table.awaitsKey()
                && table.defaultsChangedSince(current).isEmpty()) {
            return;
        }
        if (!table.descendsFrom(current)) {
            throw alteredMeanwhile(table);
        }
        // A retired definition may go on reading the column, since nothing that it computes from now on is shown.
        for (int place : table.dropped()) {
            if (!current.dropped().contains(place) && place < current.columns().size()) {
                refuseIfAny(next.readersOf(current, place), describe(current, place));
            }
        }
        next.add(table.atGeneration(current.generation()).with(current.notes()));
        raiseVersion(table.id());
        changed.add(table.id());
    }

    private static SqlException alteredMeanwhile(TableDef table) {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access because table " + table.qualifiedName() + " was altered meanwhile");
    }

    private void pass(CatalogChange.PassFence fence) {
        TableDef table = next.table(fence.table()).orElseThrow(() -> changedMeanwhile("a table"));
        if (table.generation() != fence.generation()) {
            throw changedMeanwhile("table " + table.qualifiedName());
        }
        TableNotes notes = fence.joint() == null ? table.notes() : table.notes().withJoint(fence.joint(), Datum.NULL);
        next.add(table.atGeneration(table.generation() + 2).with(notes));
    }

    private void create(ViewDef view) {
        if (next.views.ofRelation(view.relation()) != null) {
            return;
        }
        next.requireOwnSchema(view.qualifiedName().schema());
        next.requireFree(view.qualifiedName());
        name(view.relation(), view.qualifiedName(), view.name().equals(view.storedName()));
        requireTables(view);
        // A view that it reads may have been replaced since it was bound.
        Plan plan = Rebinding.of(view, next.views::require);
        // Or be new too, and have got other sources that way. Earlier releases missed that, and their changes may be
        // replayed.
        boolean isAsBound = plan.equals(view.plan())
                && (view.hasLaxRules()
                        || plan.find(Plan.ViewScan.class).isEmpty()
                        || next.sourcesOf(plan).equals(view.sources()));
        ViewDef bound = isAsBound ? view : view.withPlan(view.id(), plan, next.sourcesOf(plan));
        next.views.put(bound.reading(next.views::require));
        long era = Property.Eras.of(next).current();
        if (era != 0) {
            next.set(new Property.MadeIn(view.relation(), era));
        }
    }

    /** Call it just before a new view has its name. One that adopts a kept view starts with no more than the definition, like any other. */
    private void name(long view, QualifiedName name, boolean isStored) {
        KeptView kept = next.kept.of(view).orElse(null);
        if (kept == null) {
            formerNames.take(view, name, isStored);
            return;
        }
        settleRoles();
        new Twins(next).strip(view).toList().forEach(this::make);
        next.properties.values().removeIf(property -> !property.belongsIn(next));
        next.kept.release(kept);
        formerNames.takeBack(name);
    }

    /** A store goes on knowing a kept view by its name, so only the catalog can tell the next view of that name from it. */
    private void unname(long view, QualifiedName name, boolean isStored) {
        formerNames.leave(name, isStored && !next.kept.has(view));
        if (next.kept.has(view)) {
            formerNames.outdateEarlierNames();
        }
    }

    private void create(IndexDef index) {
        if (!next.indexes.containsKey(index.id())) {
            next.requireFree(next.nameOf(index));
            if (!isIndexable(index)) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access because the view of index " + index.name() + " changed meanwhile");
            }
            next.indexes.put(index.id(), index);
        }
    }

    private boolean isIndexable(IndexDef index) {
        return next.viewOfRelation(index.relation()).filter(index::fits).isPresent()
                || next.table(index.relation()).filter(index::fits).isPresent()
                || next.replacements.requested().stream().anyMatch(index::fits);
    }

    private void replace(CatalogChange.Replacing step) {
        switch (step) {
            case CatalogChange.RenewView(CatalogChange.Replanned(long predecessor, ViewDef view)) -> {
                if (next.views.withId(predecessor) == null
                        || next.replacements.draftOf(view).isPresent()) {
                    throw changedMeanwhile("materialized view " + view.name());
                }
                requireTables(view);
                next.replacements.request(view, -view.id());
            }
            case CatalogChange.KeepView(long id, int version) -> {
                ViewDef view = next.views.withId(id);
                if (view != null
                        && view.version() < version
                        && next.replacements.draftOf(view).isEmpty()) {
                    next.views.update(view.atVersion(version));
                }
            }
            case CatalogChange.ReplaceView(ViewDef view) -> {
                requireTables(view);
                sinks.requireColumns(view);
                next.replacements.request(view, next.version());
                changed.add(view.relation());
            }
            case CatalogChange.ReplaceAllOrNone _ -> next.replacements.tie(next.version());
            case CatalogChange.PrepareViews _ -> next.replacements.prepare(next.version());
            case CatalogChange.WithdrawViews(long id, SqlError reason) -> next.replacements.withdraw(id, reason);
            case CatalogChange.SwitchAtOnce _ -> switchesAtOnce = true;
            case CatalogChange.AbandonDrafts(long id, SqlError reason) -> next.replacements.abandon(id, reason);
            case CatalogChange.CloseViews(List<Long> drafts) -> next.replacements.close(List.of(drafts));
            case CatalogChange.CloseSwitches(List<List<Long>> switches) -> next.replacements.close(switches);
            case CatalogChange.SwitchViews change -> next.replacements.complete(change, this::raiseVersion);
            case CatalogChange.ForgetRetired(long id) -> next.replacements.forget(id);
        }
    }

    private void drop(TableDef table) {
        refuseIfRead(table.id(), "table " + table.qualifiedName());
        next.replacements.forgetReadersOf(table.id());
        changed.add(next.relationOf(table));
        next.remove(table);
    }

    private void drop(ViewDef view) {
        refuseIfRead(view.id(), "materialized view " + view.name());
        next.replacements.dropped(view);
        sinks.dropping(view);
        changed.add(view.relation());
        unname(view.relation(), view.qualifiedName(), view.name().equals(view.storedName()));
        next.views.remove(view.relation());
        // It may be made again in this batch.
        raiseVersion(view.relation());
    }

    private void drop(InlinedDef definition) {
        if (definition instanceof InlinedDef.PlainView) {
            unname(definition.id(), definition.name(), false);
        } else {
            formerNames.leaveFunction(definition.id(), definition.name());
        }
        next.removeInlined(definition.id());
        changed.add(definition.id());
    }

    private void dropSchema(CatalogObject schema) {
        List<CatalogObject> members = next.objectsIn(schema.name());
        if (!members.isEmpty()) {
            throw dependedOn(schema.toString(), members.getFirst().toString());
        }
        next.removeSchema(schema.id());
        changed.add(schema.id());
    }

    private void define(InlinedDef definition) {
        InlinedDef present = next.inlined(definition.id()).orElse(null);
        if (present != null) {
            raiseVersion(present.id());
            formerNames.divide(present.id());
        } else if (definition instanceof InlinedDef.Function function) {
            next.requireFree(function.name(), function.signature());
            formerNames.takeFunction(function.id(), function.name());
        } else {
            next.requireFree(definition.name());
            name(definition.id(), definition.name(), false);
        }
        next.requireOwnSchema(definition.name().schema());
        next.add(present == null ? definition : definition.with(present.name(), definition.query()));
        // A backup has no premises. It may have a view that a replacement which was given up has left without a column.
        if (present != null || hasPremises) {
            changed.add(definition.id());
        }
    }

    private void requireTables(ViewDef view) {
        for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
            TableDef bound = scan.table();
            for (int place : next.table(bound.id())
                    .orElseThrow(() -> missing(bound.qualifiedName()))
                    .dropped()) {
                if (ColumnUse.reads(view.guardedPlan(), bound.id(), place)) {
                    throw new SqlException(SqlState.UNDEFINED_COLUMN, describe(bound, place) + " has been dropped");
                }
            }
        }
        if (new FollowedTables(next).isStale(view.guardedPlan())) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "a table of materialized view " + view.name() + " has been altered meanwhile");
        }
    }

    private static String describe(TableDef table, int place) {
        return "column " + table.columns().get(place).name() + " of table " + table.qualifiedName();
    }

    private void refuseIfRead(long id, String what) {
        refuseIfAny(next.views.readersOf(id), what);
        refuseIfAny(next.replacements.requestsReading(id), what);
    }

    /** A definition that is switching can't be given up, and is about to be one that a cascade drops. */
    private void refuseIfAny(Collection<ViewDef> dependents, String what) {
        if (!dependents.isEmpty()) {
            ViewDef first = dependents.iterator().next();
            boolean isSwitching = next.replacements.isPending(first.id())
                    && next.replacements
                            .draftOf(first)
                            .filter(next.replacements::isClosing)
                            .isPresent();
            throw isSwitching || knowsDependents
                    ? changedMeanwhile("materialized view " + first.name())
                    : dependedOn(what, first);
        }
    }

    private SqlException dependedOn(String what, String dependent) {
        return knowsDependents
                ? changedMeanwhile(dependent)
                : new SqlException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop " + what + " because " + dependent + " depends on it");
    }

    static SqlException dependedOn(String what, ViewDef dependent) {
        return new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop " + what + " because materialized view " + dependent.name() + " depends on it");
    }

    static SqlException duplicate(String name) {
        return new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }

    static SqlException missing(String name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
}
