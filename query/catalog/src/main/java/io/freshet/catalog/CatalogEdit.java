package io.freshet.catalog;

import io.freshet.catalog.access.Revocation;
import io.freshet.catalog.access.RoleChange;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Makes a batch of changes to a fresh copy of a catalog, and refuses those that would leave it inconsistent. */
final class CatalogEdit {
    private final Catalog next;
    final List<RoleChange> roleChanges = new ArrayList<>();

    final FormerNames formerNames;
    private final Renaming renaming;
    private final SinkRules sinks;
    private final SourceEdits sources;
    final TableEdits tables;

    /** The objects that clients have dropped or redefined. */
    final Set<Long> changed = new HashSet<>();

    private boolean knowsDependents;
    private boolean hasPremises;
    private boolean switchesAtOnce;

    CatalogEdit(Catalog next) {
        this.next = next;
        this.formerNames = new FormerNames(next);
        this.renaming = new Renaming(next);
        this.sources = new SourceEdits(next, this);
        this.tables = new TableEdits(next, this);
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
            case CatalogChange.CreateSource(SourceDef source) -> sources.create(source);
            case CatalogChange.CreateBuiltIn(String name) -> {
                next.requireNoSource(name);
                next.sources.add(name);
            }
            case CatalogChange.AlterSource(SourceDef source) ->
                sources.followed(source.id()).ifPresent(old -> {
                    next.followed.put(old.name(), source);
                    raiseVersion(old.id());
                });
            case CatalogChange.DropSource(long id) -> sources.followed(id).ifPresent(sources::drop);
            case CatalogChange.CreateTable(TableDef table) -> tables.create(table);
            case CatalogChange.AlterTable(TableDef table) -> tables.alter(table);
            case CatalogChange.DropTable(long id) ->
                next.table(id).or(() -> DeclaredTables.ofRelation(next, id)).ifPresent(tables::drop);
            case CatalogChange.PassFence fence -> tables.pass(fence);
            case CatalogChange.FollowTables follow ->
                sources.followed(follow.source()).ifPresent(source -> sources.follow(source, follow));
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
            case CatalogChange.DeferBirths _ -> {}
            case CatalogChange.PlaceBirths(String source, long version) -> new Births(next).place(source, version);
            case CatalogChange.ChangeRole(RoleChange role) -> {
                roleChanges.add(role);
                if (role instanceof RoleChange.RevokeByName(long id, Revocation revocation)) {
                    sources.revoke(id, revocation);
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
    void settleRoles() {
        next.roles = next.roles.apply(
                roleChanges,
                object -> next.hasRelation(object)
                        || next.object(object)
                                .filter(found -> found.kind() != ObjectKind.ROLE)
                                .isPresent());
        roleChanges.clear();
    }

    private void set(Property property) {
        // Of two commands that begin a series at once, the first wins.
        if (property instanceof Property.Backups backups
                && Property.Backups.in(next)
                        .filter(begun -> begun.series() != backups.series())
                        .isPresent()) {
            return;
        }
        if (property instanceof Property.DefaultGrant rule && !next.properties.containsKey(rule.key())) {
            next.followed.values().forEach(source -> new FirstGrants(next, source).withhold(rule));
        }
        next.set(property);
    }

    void raiseVersion(long object) {
        next.set(new Property.Version(object, next.versionOf(object) + 1));
    }

    static SqlException changedMeanwhile(String what) {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE, "could not serialize access because " + what + " changed meanwhile");
    }

    private void create(ViewDef view) {
        if (next.views.ofRelation(view.relation()) != null) {
            return;
        }
        next.requireOwnSchema(view.qualifiedName().schema());
        next.requireFree(view.qualifiedName());
        name(view.relation(), view.qualifiedName(), view.name().equals(view.storedName()));
        tables.requireFor(view);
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
                tables.requireFor(view);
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
                tables.requireFor(view);
                sinks.requireColumns(view);
                next.replacements.request(view, next.version());
                changed.add(view.relation());
            }
            case CatalogChange.ReplaceAllOrNone _ -> next.replacements.requests.tie(next.version());
            case CatalogChange.PrepareViews _ -> next.replacements.requests.prepare(next.version());
            case CatalogChange.WithdrawViews(long id, SqlError reason) ->
                next.replacements.requests.withdraw(id, reason);
            case CatalogChange.SwitchAtOnce _ -> switchesAtOnce = true;
            case CatalogChange.AbandonDrafts(long id, SqlError reason) ->
                new Abandonment(next.views, next.replacements).abandon(id, reason);
            case CatalogChange.CloseViews(List<Long> drafts) -> next.replacements.close(List.of(drafts));
            case CatalogChange.CloseSwitches(List<List<Long>> switches) -> next.replacements.close(switches);
            case CatalogChange.SwitchViews change -> next.replacements.complete(change, this::raiseVersion);
            case CatalogChange.ForgetRetired(long id) -> next.replacements.forget(id);
        }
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

    void refuseIfRead(long id, String what) {
        refuseIfAny(next.views.readersOf(id), what);
        refuseIfAny(next.replacements.requests.reading(id), what);
    }

    /** A definition that is switching can't be given up, and is about to be one that a cascade drops. */
    void refuseIfAny(Collection<ViewDef> dependents, String what) {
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
