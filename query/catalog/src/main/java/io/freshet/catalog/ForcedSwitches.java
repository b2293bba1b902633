package io.freshet.catalog;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The replacements that a change in a followed database forces.
 *
 * <p>A view whose table is being copied afresh would go wrong with its next step, and its draft can't be filled yet. So it is
 * <em>frozen</em> until its switch: the stores go on showing it, and take no more steps of it.
 */
final class ForcedSwitches {
    private final ViewNames named;
    private final Replacements replacements;

    ForcedSwitches(ViewNames named, Replacements replacements) {
        this.named = named;
        this.replacements = replacements;
    }

    /**
     * Freezes the views that these definitions replace, or starts to close them at once, since they would be wrong from now on. Whatever
     * else was being replaced is given up, if the change concerns it.
     *
     * @param change its definitions include one for each view that is frozen, if there are any
     */
    void force(String source, CatalogChange.FollowTables change, long batch, FollowedTables tables) {
        Predicate<ViewDef> awaitsCopy = tables::awaitsCopy;
        List<ViewDef> views =
                change.views().stream().map(CatalogChange.Replanned::view).toList();
        boolean freezes = change.lost() != null;
        Set<Long> entangled = entangledWith(views);
        Predicate<ViewDef> isConcerned = change.apart() == null
                ? view -> view.sources().contains(source)
                : view -> entangled.contains(view.relation())
                        || (view.sources().contains(source)
                                && (tables.isStale(view.plan())
                                        || tables.isStale(view.guardedPlan())
                                        || tables.hasOtherConventions(view)));
        for (List<ViewDef> members : replacements.switches()) {
            if (members.stream().anyMatch(replacements::replacesFrozen)
                    ? !views.isEmpty()
                    : members.stream()
                            .anyMatch(draft ->
                                    isConcerned.test(draft) || isConcerned.test(named.require(draft.scan())))) {
                SqlException conflict = CatalogEdit.changedMeanwhile("source " + source);
                if (members.stream().anyMatch(replacements::isClosing)) {
                    throw conflict;
                }
                replacements.giveUp(members, conflict.error());
            }
        }
        for (ViewDef view : views) {
            boolean alone = change.apart() != null && (awaitsCopy.test(view) || replacements.replacesFrozen(view));
            replacements.requests.add(
                    view, named.require(view.scan()), alone ? -view.id() : batch, freezes ? true : null);
        }
        replacements.derive(batch);
        Set<Long> forced = Replacements.relationsOf(views);
        replacements.switches().stream()
                .filter(members -> members.stream().anyMatch(draft -> forced.contains(draft.relation())))
                .forEach(members -> freezeOrClose(members, view -> freezes && tables.cannotStep(view)));
    }

    /** The relations whose drafts would share a switch with these definitions: they, their readers, and what any of those reads. */
    private Set<Long> entangledWith(List<ViewDef> views) {
        List<ViewDef> all = Stream.of(views, named.all(), replacements.drafts())
                .flatMap(Collection::stream)
                .toList();
        Set<Long> above = new HashSet<>(Replacements.relationsOf(views));
        for (int size = 0; size < above.size(); ) {
            size = above.size();
            all.stream()
                    .filter(view -> view.scannedRelations().anyMatch(above::contains))
                    .forEach(view -> above.add(view.relation()));
        }
        return Stream.concat(
                        above.stream(),
                        all.stream()
                                .filter(view -> above.contains(view.relation()))
                                .flatMap(ViewDef::scannedRelations))
                .collect(Collectors.toSet());
    }

    private void freezeOrClose(List<ViewDef> members, Predicate<ViewDef> cannotStep) {
        List<ViewDef> present =
                members.stream().map(draft -> named.require(draft.scan())).toList();
        if (members.stream().anyMatch(cannotStep.or(replacements::replacesFrozen))
                && Stream.concat(present.stream(), members.stream())
                        .allMatch(view -> view.failure() == null && view.isOfThisDialect())) {
            present.forEach(view -> replacements.frozen.add(view.id()));
        } else {
            members.forEach(draft -> replacements.closing.add(draft.id()));
            present.stream().filter(cannotStep).forEach(view -> replacements.frozen.add(view.id()));
        }
    }

    /** A table that keeps its id while it is copied gets rows that no logged change accounts for, so nothing may go on stepping over it. */
    void freezeRetired(Predicate<ViewDef> awaitsCopy) {
        replacements.retired().stream().filter(awaitsCopy).forEach(view -> replacements.frozen.add(view.id()));
    }

    /** Such a switch can't be given up, so no statement's request may join it. A new view that reads a frozen one is frozen too. */
    void settleFrozen(List<ViewDef> members) {
        for (ViewDef draft : members) {
            if (replacements
                    .requests
                    .of(draft)
                    .filter(own -> own.forced() == null)
                    .isPresent()) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access because materialized view " + draft.name()
                                + " waits for a table to be copied");
            }
            replacements.frozen.add(named.require(draft.scan()).id());
        }
    }
}
