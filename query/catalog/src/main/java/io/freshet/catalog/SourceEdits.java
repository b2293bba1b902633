package io.freshet.catalog;

import io.freshet.catalog.access.Revocation;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The part of a {@link CatalogEdit} that is about followed sources, and the tables that they bring. */
final class SourceEdits {
    private final Catalog next;
    private final CatalogEdit edit;

    SourceEdits(Catalog next, CatalogEdit edit) {
        this.next = next;
        this.edit = edit;
    }

    Optional<SourceDef> followed(long id) {
        return next.followed.values().stream()
                .filter(source -> source.id() == id)
                .findFirst();
    }

    void create(SourceDef source) {
        if (followed(source.id()).isEmpty()) {
            next.requireNoSource(source.name());
            next.sources.add(source.name());
            next.followed.put(source.name(), source);
        }
    }

    void drop(SourceDef source) {
        edit.refuseIfAny(
                next.views().stream()
                        .filter(view -> view.sources().contains(source.name()))
                        .toList(),
                "source " + source.name());
        next.tablesOf(source.name()).forEach(edit.tables::drop);
        next.replacements.retired().stream()
                .filter(view -> view.sources().contains(source.name()))
                .forEach(view -> next.replacements.forget(view.id()));
        // Even one that doesn't read it may remember its positions.
        next.kept.forget(_ -> true);
        next.followedRevisions.remove(source.id());
        next.sources.remove(source.name());
        next.followed.remove(source.name());
        edit.formerNames.leaveSource(source.name());
        new Births(next).forget(source.name());
        edit.roleChanges.add(new RoleChange.SettleRevocations(source.name(), Long.MAX_VALUE));
    }

    /** Gives a source these tables. A name that passes to another brings the revocations that wait for it. */
    private void setTables(SourceDef source, List<TableDef> tables, Set<Long> lost) {
        edit.settleRoles();
        edit.roleChanges.addAll(new FirstGrants(next, source).on(tables));
        tables.stream().filter(table -> !next.hasRelation(table.relation())).forEach(this::passComments);
        tables.stream()
                .filter(table -> next.table(table.source(), table.name()).isEmpty())
                .forEach(edit.formerNames::takeTable);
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

    void revoke(long role, Revocation revocation) {
        holderOf(revocation)
                .ifPresent(relation -> edit.roleChanges.add(
                        new RoleChange.SetPrivileges(role, List.of(relation), revocation.privileges(), false)));
    }

    private Optional<Long> holderOf(Revocation revocation) {
        return next.table(revocation.source(), revocation.table()).map(next::relationOf);
    }

    void follow(SourceDef source, CatalogChange.FollowTables change) {
        if (change.revision() < next.revisionOf(source)) {
            throw CatalogEdit.changedMeanwhile("source " + source.name());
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
                throw CatalogEdit.changedMeanwhile(
                        "materialized view " + each.view().name());
            }
            edit.tables.requireFor(each.view());
            replanned.add(each.predecessor());
        }
        for (ViewDef view : next.views()) {
            if (!replanned.contains(view.id())
                    && (next.replacements.isFrozen(view.id())
                            ? !replanned.isEmpty()
                            : view.sources().contains(source.name()) && tables.isStale(view.guardedPlan()))) {
                throw CatalogEdit.changedMeanwhile("materialized view " + view.name());
            }
        }
        if (!replanned.isEmpty()
                || next.replacements.requested().stream()
                        .anyMatch(
                                view -> view.sources().contains(source.name()) && tables.isStale(view.guardedPlan()))) {
            next.replacements.forced().force(source.name(), change, next.version(), tables);
        }
        if (change.lost() != null) {
            next.replacements.forced().freezeRetired(tables::cannotStep);
        }
    }
}
