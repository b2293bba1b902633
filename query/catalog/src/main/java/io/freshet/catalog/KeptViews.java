package io.freshet.catalog;

import io.freshet.core.Check;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The views that a {@code CASCADE} has dropped together with a {@link Twins twin}, as part of a {@link Catalog}. Tools such as dbt make them
 * again a moment later, so they go on being computed for a while, and an identical view of the same name adopts their ids, rows and subscribers.
 *
 * <p>To SQL they are gone. They have no name, owner or grants, and they keep nothing from being dropped or changed: they are forgotten instead.
 */
public final class KeptViews {
    private final Catalog catalog;

    /** In the order in which they were dropped, so each comes before those that it reads. */
    private final Map<Long, KeptView> byObject = new LinkedHashMap<>();

    private final Map<Long, ViewDef> byDefinition = new HashMap<>();

    KeptViews(Catalog catalog) {
        this.catalog = catalog;
    }

    public Collection<KeptView> all() {
        return Collections.unmodifiableCollection(byObject.values());
    }

    public boolean has(long object) {
        return byObject.containsKey(object);
    }

    Optional<KeptView> of(long object) {
        return Optional.ofNullable(byObject.get(object));
    }

    /** The materialized ones, each after those that it reads. */
    List<ViewDef> running() {
        return byObject.values().stream()
                .flatMap(kept -> Stream.ofNullable(kept.stored()))
                .toList()
                .reversed();
    }

    @Nullable
    ViewDef withId(long id) {
        return byDefinition.get(id);
    }

    /** The one that a new view can adopt under this name. */
    public Optional<KeptView> adoptableBy(ViewDef made, QualifiedName name) {
        return named(name, kept -> kept.stored() != null && Twins.areAlike(kept.stored(), made));
    }

    public Optional<KeptView> adoptableBy(InlinedDef made, QualifiedName name) {
        return named(name, kept -> kept.plain() != null && Twins.areAlike(kept.plain(), made));
    }

    private Optional<KeptView> named(QualifiedName name, Predicate<KeptView> isAlike) {
        return all().stream()
                .filter(kept -> kept.name().equals(name) && isAlike.test(kept))
                .findFirst();
    }

    /** The change that makes a view in the form of a kept one. It needs {@link Premise.IsKept}. */
    public static CatalogChange adopting(KeptView kept) {
        return kept.stored() != null
                ? new CatalogChange.CreateView(kept.stored())
                : new CatalogChange.DefineInlined(Check.notNull(kept.plain(), "a definition"));
    }

    /**
     * The changes to make in place of a renaming, if it gives a kept view's name to an identical one that nobody else has seen.
     *
     * @param committed the catalog without the transaction's changes
     */
    public Optional<List<CatalogChange>> insteadOf(CatalogChange.Rename rename, Catalog committed) {
        long made = rename.object();
        if (byObject.isEmpty()
                || rename.schema() == null
                || committed.has(made)
                || !Dependents.withSinks(made, catalog).isEmpty()) {
            return Optional.empty();
        }
        QualifiedName name = new QualifiedName(rename.schema(), rename.name());
        Twins twins = new Twins(catalog);
        return catalog.viewOfRelation(made)
                .filter(view -> catalog.replacements.draftOf(view).isEmpty())
                .flatMap(view -> adoptableBy(view, name))
                .or(() -> catalog.inlined(made).flatMap(view -> adoptableBy(view, name)))
                .map(kept -> Stream.<Stream<CatalogChange>>of(
                                Stream.of(Premise.IsKept.of(kept), adopting(kept)),
                                twins.strip(made),
                                twins.pass(made, kept.object()),
                                Stream.of(
                                        kept.stored() != null
                                                ? new CatalogChange.DropView(made)
                                                : new CatalogChange.DropInlined(made)))
                        .flatMap(changes -> changes)
                        .toList());
    }

    void add(KeptView kept) {
        byObject.put(kept.object(), kept);
        if (kept.stored() != null) {
            byDefinition.put(kept.stored().id(), kept.stored());
        }
    }

    /** Keeps a view that is about to be dropped, unless it is in the midst of another change. */
    void keep(long object) {
        ViewDef stored = catalog.views.ofRelation(object);
        InlinedDef.PlainView plain =
                catalog.inlined(object).orElse(null) instanceof InlinedDef.PlainView view ? view : null;
        Property.Naming naming = (Property.Naming) catalog.property(CatalogEntry.Kind.NAMING, object, "");
        boolean isPassing = catalog.property(CatalogEntry.Kind.PASSING, object, "") != null
                || (naming != null && naming.heads() == null);
        if (!isPassing && (stored == null ? plain != null : isSteady(stored))) {
            QualifiedName name = catalog.object(object).orElseThrow().qualifiedName();
            add(new KeptView(object, name, stored, plain, catalog.versionOf(object), naming, catalog.version()));
        }
    }

    private boolean isSteady(ViewDef view) {
        return view.failure() == null
                && catalog.replacements.draftOf(view).isEmpty()
                && !catalog.replacements.isFrozen(view.id());
    }

    /** Gives a kept view back what its subscribers go by. The caller gives it its name. */
    void release(KeptView kept) {
        forget(each -> each.object() == kept.object());
        catalog.set(new Property.Version(kept.object(), kept.version()));
        if (kept.naming() != null) {
            catalog.set(kept.naming());
        }
    }

    /** Those that read them go at the end of the batch. */
    void forget(Predicate<KeptView> which) {
        byObject.values().removeIf(which);
        byDefinition.values().removeIf(view -> !has(view.relation()));
    }

    /**
     * Ends a batch. Forgets those that no view can adopt any more.
     *
     * @param changed the objects that it has dropped or redefined
     */
    void settle(Set<Long> changed) {
        if (byObject.isEmpty()) {
            return;
        }
        Set<Long> editions = Stream.concat(
                        catalog.inlined().stream().map(each -> each.query().edition()),
                        all().stream().map(KeptView::definition))
                .collect(Collectors.toSet());
        for (int size = -1; size != byObject.size(); ) {
            size = byObject.size();
            Set<Long> lost = all().stream()
                    .filter(kept -> !isAdoptable(kept, changed, editions))
                    .map(KeptView::object)
                    .collect(Collectors.toSet());
            forget(kept -> lost.contains(kept.object()));
        }
    }

    private boolean isAdoptable(KeptView kept, Set<Long> changed, Set<Long> editions) {
        ViewDef view = kept.stored();
        return catalog.schemaNamed(kept.name().schema()).isPresent()
                && catalog.relationNamed(kept.name()).isEmpty()
                && kept.inputs().allMatch(input -> has(input) || catalog.has(input))
                && (view == null
                        || (editions.containsAll(view.words().editions())
                                && view.plan().scannedIds().stream().allMatch(id -> isUnchanged(id, changed))));
    }

    private boolean isUnchanged(long scanned, Set<Long> changed) {
        ViewDef named = catalog.views.withId(scanned);
        return named != null
                ? isSteady(named)
                : byDefinition.containsKey(scanned)
                        || (catalog.table(scanned).isPresent() && !changed.contains(scanned));
    }
}
