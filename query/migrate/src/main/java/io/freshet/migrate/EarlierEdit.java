package io.freshet.migrate;

import static io.freshet.migrate.EarlierDefinitions.guardedPlan;
import static io.freshet.migrate.Release.require;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.EarlierGuard;
import io.freshet.catalog.IndexDef;
import io.freshet.catalog.Premise;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Revocation;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlError;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes one logged batch of changes of formats 2 to 4, or refuses it, as a release did. */
public final class EarlierEdit {
    private final Release release;
    private final LongPredicate isAborted;
    private final long version;
    private final SortedSet<String> sources;
    private final Map<String, SourceDef> followed = new TreeMap<>();
    private final Map<Long, Long> revisions;
    private final EarlierTables tables;
    private final EarlierViews views = new EarlierViews();
    private final EarlierReplacements replacements;
    private final List<IndexDef> indexes;
    private final List<RoleChange> roleChanges = new ArrayList<>();
    private Roles roles;

    private EarlierEdit(Release release, EarlierCatalog before, LongPredicate isAborted) {
        this.release = release;
        this.isAborted = isAborted;
        this.version = before.version() + 1;
        this.sources = new TreeSet<>(before.sources());
        this.revisions = new TreeMap<>(Objects.requireNonNullElse(before.followedRevisions(), Map.of()));
        this.tables = new EarlierTables(release, followed::containsKey);
        this.replacements = new EarlierReplacements(release, views, before.replacements());
        this.indexes = new ArrayList<>(before.indexes());
        this.roles = Roles.of(before.roles());
        before.followed().forEach(source -> followed.put(source.name(), source));
        before.tables().forEach(tables::put);
        before.views().forEach(views::put);
    }

    /**
     * The catalog's next version.
     *
     * @param isAborted whether a new table's rows have been discarded, by its id
     * @throws io.freshet.core.SqlException if the release refused the batch
     * @throws IllegalStateException if no release before format 5 can have logged it, or had this catalog
     */
    public static Catalog apply(Release release, Catalog before, List<CatalogChange> changes, LongPredicate isAborted) {
        return new EarlierEdit(release, EarlierCatalog.of(before), isAborted)
                .make(changes)
                .convert(List.of());
    }

    private EarlierCatalog make(List<CatalogChange> changes) {
        changes.forEach(this::make);
        replacements.settle(version);
        indexes.removeIf(index -> !isIndexable(index));
        settleRoles();
        return new EarlierCatalog(
                version,
                List.copyOf(sources),
                List.copyOf(followed.values()),
                tables.all().toList(),
                views.all(),
                List.copyOf(roles.all()),
                indexes,
                replacements.save(),
                revisions);
    }

    private void make(CatalogChange change) {
        switch (change) {
            case Premise premise -> {
                if (release == Release.V0_4) {
                    settleRoles();
                }
                require(holds(premise));
            }
            case CatalogChange.CreateSource create -> create(create.source());
            case CatalogChange.AlterSource alter ->
                followed(alter.source().id()).ifPresent(old -> followed.put(old.name(), alter.source()));
            case CatalogChange.DropSource drop -> followed(drop.id()).ifPresent(this::drop);
            case CatalogChange.CreateTable create -> create(create.table());
            case CatalogChange.AlterTable alter -> alter(alter.table());
            case CatalogChange.DropTable drop -> tables.withId(drop.id()).ifPresent(this::drop);
            case CatalogChange.PassFence fence -> pass(fence);
            case CatalogChange.FollowTables follow ->
                followed(follow.source()).ifPresent(source -> follow(source, follow));
            case CatalogChange.CreateView create -> create(create.view());
            case CatalogChange.DropView drop -> views.ofRelation(drop.id()).ifPresent(this::drop);
            case CatalogChange.CreateIndex create -> create(create.index());
            case CatalogChange.DropIndex drop -> indexes.removeIf(index -> index.id() == drop.id());
            case CatalogChange.ChangeRole role -> {
                roleChanges.add(role.change());
                if (role.change() instanceof RoleChange.RevokeByName(long id, Revocation revocation)) {
                    revoke(id, revocation);
                }
            }
            case CatalogChange.RenewView renew -> renew(renew.renewed());
            case CatalogChange.ReplaceView replace -> request(replace.view(), version);
            case CatalogChange.ReplaceAllOrNone _ -> replacements.tie(version);
            case CatalogChange.AbandonDrafts(long id, SqlError reason) -> replacements.abandon(id, reason);
            case CatalogChange.CloseViews close -> replacements.close(List.of(close.drafts()));
            case CatalogChange.CloseSwitches close -> replacements.close(close.switches());
            case CatalogChange.SwitchViews point -> replacements.complete(point);
            case CatalogChange.ForgetRetired forget -> replacements.forget(view -> view.id() == forget.id());
            default -> throw unknown(change);
        }
    }

    private boolean holds(Premise premise) {
        return switch (premise) {
            case EarlierGuard.SameSource(SourceDef source) -> followed.containsValue(source);
            case EarlierGuard.SameRevision(long table, int revision) ->
                tables.withId(table).filter(now -> now.revision() != revision).isEmpty();
            case EarlierGuard.NoSuccessor(long id, String schema, String name) ->
                (schema.equals(Catalog.PUBLIC)
                                ? holderOf(name)
                                : tables.named(schema, name).map(TableDef::id))
                        .filter(holder -> holder != id)
                        .isEmpty();
            case Premise.HasDefinition definition -> views.hasId(definition.id());
            default -> throw unknown(premise);
        };
    }

    private static IllegalStateException unknown(CatalogChange change) {
        return new IllegalStateException(
                "no release before format 5 logged a " + change.getClass().getSimpleName());
    }

    /** The view or index that has a name. 0.4.0 passed over an index whose view the batch had dropped. */
    private Optional<Long> holderOf(String name) {
        return views.named(name)
                .map(ViewDef::relation)
                .or(() -> indexes.stream()
                        .filter(index ->
                                index.name().equals(name) && (release != Release.V0_4 || hasRelation(index.relation())))
                        .findFirst()
                        .map(IndexDef::id));
    }

    private boolean hasRelation(long relation) {
        return views.ofRelation(relation).isPresent() || tables.hasRelation(relation);
    }

    private void settleRoles() {
        roles = roles.apply(roleChanges, this::hasRelation);
        roleChanges.clear();
    }

    private void revoke(long role, Revocation revocation) {
        holderOf(revocation)
                .ifPresent(relation -> roleChanges.add(
                        new RoleChange.SetPrivileges(role, List.of(relation), revocation.privileges(), false)));
    }

    private Optional<Long> holderOf(Revocation revocation) {
        return tables.named(revocation.source(), revocation.table()).map(tables::relationOf);
    }

    private Optional<SourceDef> followed(long id) {
        return followed.values().stream().filter(source -> source.id() == id).findFirst();
    }

    private void create(SourceDef source) {
        if (followed(source.id()).isEmpty()) {
            require(release != Release.V0_4
                    || !Set.of("public", "pg_catalog", "information_schema", "freshet")
                            .contains(source.name()));
            require(sources.add(source.name()));
            followed.put(source.name(), source);
        }
    }

    private void drop(SourceDef source) {
        Predicate<ViewDef> isOverIt =
                view -> release != Release.V0_1 && view.sources().contains(source.name());
        require(views.all().stream().noneMatch(isOverIt));
        tables.of(source.name()).forEach(this::drop);
        replacements.forget(isOverIt);
        revisions.remove(source.id());
        sources.remove(source.name());
        followed.remove(source.name());
        roleChanges.add(new RoleChange.SettleRevocations(source.name(), Long.MAX_VALUE));
    }

    private void follow(SourceDef source, CatalogChange.FollowTables change) {
        require(change.revision() >= revisions.getOrDefault(source.id(), 0L));
        revisions.put(source.id(), change.revision());
        setTables(source.name(), change.tables());
        for (CatalogChange.Replanned each : change.views()) {
            require(views.hasId(each.predecessor()));
            requireTables(each.view());
        }
        Set<Long> replanned = change.views().stream()
                .map(CatalogChange.Replanned::predecessor)
                .collect(Collectors.toSet());
        Predicate<ViewDef> isStale =
                view -> view.sources().contains(source.name()) && tables.isStale(guardedPlan(view));
        require(views.all().stream()
                .filter(view -> !replanned.contains(view.id()))
                .noneMatch(isStale));
        if (!replanned.isEmpty() || replacements.requested().stream().anyMatch(isStale)) {
            replacements.force(
                    source.name(),
                    change.views().stream().map(CatalogChange.Replanned::view).toList(),
                    version);
        }
    }

    /** A name that passes to another table brings the revocations that wait for it. */
    private void setTables(String source, List<TableDef> others) {
        Map<Revocation, Optional<Long>> holders = new HashMap<>();
        roles.all().forEach(role -> role.unsettled().forEach(each -> holders.put(each, holderOf(each))));
        tables.of(source).forEach(tables::remove);
        others.forEach(tables::put);
        for (RoleDef role : roles.all()) {
            role.unsettled().stream()
                    .filter(each -> !holderOf(each).equals(holders.get(each)))
                    .forEach(each -> revoke(role.id(), each));
        }
    }

    private void create(TableDef table) {
        require(release != Release.V0_3 || !isAborted.test(table.id()));
        if (tables.withId(table.id()).isEmpty()) {
            require(sources.contains(table.source())
                    && tables.named(table.source(), table.name()).isEmpty());
            tables.put(table);
        }
    }

    private void alter(TableDef table) {
        TableDef current = tables.withId(table.id()).orElseThrow(Release::refusal);
        if (EarlierTables.descends(current, table)) {
            return;
        }
        require(EarlierTables.descends(table, current));
        for (int place : table.dropped()) {
            if (!current.dropped().contains(place) && place < current.columns().size()) {
                require(definitions().noneMatch(view -> EarlierTables.reads(guardedPlan(view), table.id(), place)));
            }
        }
        tables.put(table.atGeneration(current.generation()));
    }

    private void pass(CatalogChange.PassFence fence) {
        TableDef table = tables.withId(fence.table()).orElseThrow(Release::refusal);
        require(table.generation() == fence.generation());
        tables.put(table.atGeneration(table.generation() + 2));
    }

    private void drop(TableDef table) {
        requireUnread(table.id());
        replacements.forget(view -> view.plan().reads(table.id()));
        tables.remove(table);
    }

    private void create(ViewDef view) {
        if (views.ofRelation(view.relation()).isEmpty()) {
            require(holderOf(view.name()).isEmpty());
            requireTables(view);
            views.put(EarlierDefinitions.created(release, view, views::require));
        }
    }

    private void renew(CatalogChange.Replanned renewed) {
        ViewDef view = renewed.view();
        require(views.hasId(renewed.predecessor()) && !replacements.hasDraftOf(view));
        request(view, release.isAtLeast(Release.V0_3) ? -view.id() : version);
    }

    private void request(ViewDef view, long batch) {
        requireTables(view);
        replacements.request(view, batch);
    }

    private void drop(ViewDef view) {
        requireUnread(view.id());
        replacements.dropped(view);
        views.remove(view.relation());
    }

    private void create(IndexDef index) {
        if (indexes.stream()
                .noneMatch(other -> release == Release.V0_4 ? other.id() == index.id() : other.equals(index))) {
            require(holderOf(index.name()).isEmpty() && isIndexable(index));
            indexes.add(index);
        }
    }

    private boolean isIndexable(IndexDef index) {
        return Stream.concat(views.ofRelation(index.relation()).stream(), replacements.requested().stream())
                .filter(view -> view.relation() == index.relation())
                .anyMatch(view -> index.keys().stream()
                        .map(key -> ColumnDef.indexOf(view.columns(), key.column()))
                        .allMatch(place -> place >= 0 && view.types().get(place).isComparable()));
    }

    private void requireTables(ViewDef view) {
        Plan guarded = guardedPlan(view);
        for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
            TableDef now = tables.withId(scan.table().id()).orElseThrow(Release::refusal);
            require(now.dropped().stream().noneMatch(place -> EarlierTables.reads(guarded, now.id(), place)));
        }
        require(release == Release.V0_1 || !tables.isStale(guarded));
    }

    private void requireUnread(long id) {
        require(definitions().noneMatch(view -> view.plan().reads(id)));
    }

    private Stream<ViewDef> definitions() {
        return Stream.concat(views.all().stream(), replacements.requested().stream());
    }
}
