package io.freshet.plan;

import io.freshet.plan.access.Privilege;
import io.freshet.plan.access.RoleChange;
import io.freshet.plan.access.RoleDef;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tools such as dbt rebuild a view by making it under another name, swapping the names, and dropping the old one with all that depends
 * on it. If the new one is defined just as the old, the two trade places instead: the old one keeps the name, with its rows, readers and
 * dependents, and takes the new one's owner, grants, comments and indexes.
 */
public final class Twins {
    private final Catalog catalog;

    public Twins(Catalog catalog) {
        this.catalog = catalog;
    }

    /**
     * The changes to make in place of a renaming, if it gives a view's name to a twin that the transaction has made.
     *
     * @param committed the catalog without the transaction's changes
     */
    public Optional<List<CatalogChange>> insteadOf(CatalogChange.Rename rename, Catalog committed) {
        if (rename.schema() == null || committed.has(rename.object())) {
            return Optional.empty();
        }
        QualifiedName name = new QualifiedName(rename.schema(), rename.name());
        return committed
                .relationNamed(name)
                .filter(old -> catalog.relationNamed(name).isEmpty() && canStandFor(old, rename.object()))
                .map(old -> trade(old, rename.object(), name));
    }

    /** Whether nothing would be lost if one view took the place of another. */
    public boolean canStandFor(long old, long made) {
        return (catalog.inlined(made).filter(view -> isAlike(old, view)).isPresent()
                        || catalog.viewOfRelation(made)
                                .filter(view -> isAlike(old, view))
                                .isPresent())
                && Dependents.of(made, catalog).isEmpty();
    }

    public boolean isAlike(long old, InlinedDef made) {
        return made instanceof InlinedDef.PlainView
                && catalog.inlined(old).orElse(null) instanceof InlinedDef.PlainView view
                && view.isWrittenAs(made);
    }

    public boolean isAlike(long old, ViewDef made) {
        ViewDef view = catalog.viewOfRelation(old).orElse(null);
        return view != null
                && view.meansTheSameAs(made)
                && view.words().equals(made.words())
                && Objects.equals(view.timeZone(), made.timeZone())
                && Stream.of(view, made)
                        .allMatch(each -> catalog.replacements().draftOf(each).isEmpty());
    }

    /** Whether PostgreSQL would have dropped it, so that whoever made that happen takes its name to be free. */
    public boolean isSpared(long object) {
        return catalog.property(CatalogEntry.Kind.SPARED, object, "") instanceof Property.Spared spared
                && !catalog.has(spared.twin());
    }

    /** Leaves a view with no more than its definition. */
    public Stream<CatalogChange> strip(long view) {
        return Stream.<Stream<CatalogChange>>of(
                        indexesOf(view).map(index -> new CatalogChange.DropIndex(index.id())),
                        propertiesOf(view).map(each -> new CatalogChange.UnsetProperty(each.key())),
                        Stream.of(new CatalogChange.UnsetProperty(new Property.Spared(view, 0).key())),
                        granteesOf(view).map(role -> privileges(role, view, Privilege.ON_RELATIONS, false)))
                .flatMap(changes -> changes);
    }

    /** Gives a view what {@link #strip} takes from another. */
    public Stream<CatalogChange> pass(long from, long to) {
        return Stream.<Stream<CatalogChange>>of(
                        indexesOf(from)
                                .map(index -> new CatalogChange.CreateIndex(
                                        new IndexDef(index.id(), index.name(), to, index.keys()))),
                        propertiesOf(from)
                                .map(each -> new CatalogChange.SetProperty(
                                        each instanceof Property.Comment comment
                                                ? new Property.Comment(to, comment.column(), comment.text())
                                                : new Property.Owner(to, ((Property.Owner) each).role()))),
                        granteesOf(from)
                                .map(role -> privileges(role, to, role.grants().getOrDefault(from, List.of()), true)))
                .flatMap(changes -> changes);
    }

    private List<CatalogChange> trade(long old, long made, QualifiedName name) {
        QualifiedName aside = catalog.object(old).orElseThrow().qualifiedName();
        return Stream.<Stream<CatalogChange>>of(
                        Stream.of(Premise.AtVersion.of(old, name.toString(), catalog)),
                        strip(old),
                        strip(made),
                        Stream.of(
                                new CatalogChange.Rename(old, name.schema(), name.name()),
                                new CatalogChange.Rename(made, aside.schema(), aside.name())),
                        pass(made, old),
                        pass(old, made),
                        Dependents.of(old, catalog).stream()
                                .map(id -> new CatalogChange.SetProperty(new Property.Spared(id, made))))
                .flatMap(changes -> changes)
                .toList();
    }

    private Stream<IndexDef> indexesOf(long view) {
        return catalog.indexes().stream().filter(index -> index.relation() == view);
    }

    private Stream<Property> propertiesOf(long view) {
        return catalog.properties(Property.class).filter(each -> each.isDeclared() && each.object() == view);
    }

    private Stream<RoleDef> granteesOf(long view) {
        return catalog.roles().all().stream().filter(role -> role.grants().containsKey(view));
    }

    private static CatalogChange privileges(RoleDef role, long view, List<Privilege> privileges, boolean granted) {
        return new CatalogChange.ChangeRole(
                new RoleChange.SetPrivileges(role.id(), List.of(view), privileges, granted));
    }
}
