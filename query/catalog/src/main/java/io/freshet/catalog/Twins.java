package io.freshet.catalog;

import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tools such as dbt rebuild a view by making it under another name, swapping the names, and dropping the old one with all that depends
 * on it. If the new one is defined just as the old, the two trade places instead: the old one keeps the name, with its rows, readers and
 * dependents, and takes the new one's owner, grants, comments and indexes. {@link Trades} says how long that lasts.
 */
public final class Twins {
    private final Catalog catalog;

    public Twins(Catalog catalog) {
        this.catalog = catalog;
    }

    /**
     * The changes to make in place of a renaming, if it gives a twin the name that the transaction has taken from a view.
     *
     * @param committed the catalog without the transaction's changes
     */
    public Optional<List<CatalogChange>> insteadOf(CatalogChange.Rename rename, Catalog committed) {
        if (rename.schema() == null) {
            return Optional.empty();
        }
        QualifiedName name = new QualifiedName(rename.schema(), rename.name());
        long made = rename.object();
        return committed
                .relationNamed(name)
                .filter(old -> old != made && catalog.relationNamed(name).isEmpty() && canStandFor(old, made))
                .flatMap(old -> openTrade(new CatalogChange.Trade(old, made, name)));
    }

    private Optional<List<CatalogChange>> openTrade(CatalogChange.Trade trade) {
        Trades trades = new Trades(catalog);
        Property.Traded traded = new Property.Traded(trade.kept(), trade.other());
        Property.Traded earlier = trades.keeping(trade.kept()).orElse(null);
        if (trades.open()
                .anyMatch(each -> !each.equals(earlier)
                        && (each.twin() == trade.kept()
                                || each.twin() == trade.other()
                                || each.object() == trade.other()))) {
            return Optional.empty();
        }
        List<CatalogChange> changes = new ArrayList<>(List.of(
                Premise.AtVersion.of(trade.kept(), trade.name().toString(), catalog),
                Premise.AtVersion.of(trade.other(), trade.name().toString(), catalog),
                new Premise.HasNoDependents(trade.other()),
                new Premise.HasProperty(traded.key(), earlier),
                trade));
        // After an earlier trade the dependents are still that twin's, and if this is that twin they are where they
        // belong.
        if (earlier == null) {
            changes.add(new CatalogChange.SetProperty(traded));
        } else if (earlier.equals(traded)) {
            changes.add(new CatalogChange.UnsetProperty(traded.key()));
        }
        return Optional.of(changes);
    }

    /** Whether nothing would be lost if one view took the place of another. */
    private boolean canStandFor(long old, long made) {
        SwappedInputs swapped = catalog.rights().swappedInputs();
        return areAlike(old, made)
                && Dependents.withSinks(made, catalog).isEmpty()
                && !swapped.involve(old)
                && !swapped.involve(made);
    }

    private boolean areAlike(long old, long made) {
        ViewDef stored = steady(made);
        ViewDef present = steady(old);
        return stored != null
                ? present != null && areAlike(present, stored)
                : catalog.inlined(made)
                        .flatMap(view -> catalog.inlined(old).filter(other -> areAlike(other, view)))
                        .isPresent();
    }

    private @Nullable ViewDef steady(long relation) {
        return catalog.viewOfRelation(relation)
                .filter(view -> catalog.replacements().draftOf(view).isEmpty())
                .orElse(null);
    }

    static boolean areAlike(InlinedDef old, InlinedDef made) {
        return old instanceof InlinedDef.PlainView && made instanceof InlinedDef.PlainView && old.isWrittenAs(made);
    }

    static boolean areAlike(ViewDef old, ViewDef made) {
        return old.meansTheSameAs(made)
                && old.words().mentions().equals(made.words().mentions())
                && Objects.equals(old.timeZone(), made.timeZone());
    }

    /** Leaves a view with no more than its definition. */
    Stream<CatalogChange> strip(long view) {
        return Stream.<Stream<CatalogChange>>of(
                        indexesOf(view).map(index -> new CatalogChange.DropIndex(index.id())),
                        propertiesOf(view).map(each -> new CatalogChange.UnsetProperty(each.key())),
                        granteesOf(view).map(role -> privileges(role, view, Privilege.ON_RELATIONS, false)))
                .flatMap(changes -> changes);
    }

    /** Gives a view what {@link #strip} takes from another. */
    Stream<CatalogChange> pass(long from, long to) {
        return Stream.<Stream<CatalogChange>>of(
                        indexesOf(from)
                                .map(index -> new CatalogChange.CreateIndex(
                                        new IndexDef(index.id(), index.name(), to, index.keys()))),
                        propertiesOf(from).map(each -> new CatalogChange.SetProperty(passed(each, to))),
                        granteesOf(from)
                                .map(role -> privileges(role, to, role.grants().getOrDefault(from, List.of()), true)))
                .flatMap(changes -> changes);
    }

    private static Property passed(Property property, long to) {
        return switch (property) {
            case Property.Comment comment -> new Property.Comment(to, comment.column(), comment.text());
            case Property.Renounced renounced -> new Property.Renounced(to, renounced.privilege());
            default -> new Property.Owner(to, ((Property.Owner) property).role());
        };
    }

    /** They are worked out at the commit, so that they pass on what others have granted or revoked meanwhile. */
    List<CatalogChange> steps(CatalogChange.Trade trade) {
        long kept = trade.kept();
        long other = trade.other();
        QualifiedName aside = catalog.object(kept)
                .filter(_ -> catalog.has(other))
                .orElseThrow(() -> CatalogEdit.changedMeanwhile(trade.name().toString()))
                .qualifiedName();
        return Stream.<Stream<CatalogChange>>of(
                        strip(kept),
                        strip(other),
                        Stream.of(
                                // No statement can write this name.
                                new CatalogChange.Rename(other, aside.schema(), ""),
                                new CatalogChange.Rename(
                                        kept,
                                        trade.name().schema(),
                                        trade.name().name()),
                                new CatalogChange.Rename(other, aside.schema(), aside.name())),
                        pass(other, kept),
                        pass(kept, other))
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
