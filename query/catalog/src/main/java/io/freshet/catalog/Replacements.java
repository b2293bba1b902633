package io.freshet.catalog;

import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Tag;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The views that are being replaced, as part of a {@link Catalog}.
 *
 * <ol>
 *   <li>A <em>request</em> gets a <em>draft</em>, and so does every view that depends on it. Drafts are computed and stored
 *       like any view, but have no name.
 *   <li>When the drafts of one {@link #switches switch} are current, it is <em>closing</em>: the stores stop showing the old
 *       definitions.
 *   <li>Once they all have, the drafts take the names, from the next moment on. So no old definition was shown after that
 *       moment, and no new one before it.
 *   <li>The old definitions are <em>retired</em>: computed a little longer, for transactions and subscribers that began
 *       before the switch.
 * </ol>
 *
 * <p>A switch that may yet be given up must be all that is left of its transaction. So one that does more than replace views
 * closes its switch in the very change that commits it. To spare readers the fill, it first <em>prepares</em> the same requests:
 * their drafts are computed, but never close, and the commit takes them over.
 *
 * <p>A switch has the requests of one transaction at most: see {@link ViewLocks}. For those of none, see {@link ForcedSwitches}.
 */
public final class Replacements {
    /** How requests end that their gateway gives up, or that can't do without one that is given up. */
    public static final SqlError GIVEN_UP = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access because another replacement in the same switch was given up");

    private final ViewNames named;
    final Requests requests = new Requests();
    final SortedSet<Long> frozen = new TreeSet<>();
    final SortedSet<Long> closing = new TreeSet<>();
    private final RetiredViews retired = new RetiredViews();
    ViewNames drafts = new ViewNames(List.of());

    /**
     * A definition that was asked for. Those of one {@code batch} came from one transaction. A renewal is a batch of its own.
     *
     * @param tied whether it is given up with any other of its batch. Earlier releases stored nothing, which is false.
     * @param forced true if no statement asked for it, and its view can't go on as it was
     * @param stage null unless its transaction does more than replace views
     */
    public record Request(
            ViewDef view,
            long batch,
            @Nullable Boolean tied,
            @Nullable Boolean forced,
            @Nullable Stage stage) {
        Request at(Stage next) {
            return new Request(view, batch, true, forced, next);
        }

        boolean precedesCommit() {
            return stage == Stage.PREPARING || stage == Stage.PREPARED;
        }
    }

    /** How far a transaction is that does more than replace views. */
    public enum Stage {
        /** It waits for its drafts, and has committed nothing. */
        @Tag(1)
        PREPARING,
        /** They are current. */
        @Tag(2)
        PREPARED,
        /** All else that it did has taken effect, and its switch is closing. */
        @Tag(3)
        COMMITTED
    }

    /** How a request ended: with a switch, or else with the error. */
    public record Ending(long request, @Nullable SqlError error) {}

    Replacements(ViewNames named) {
        this.named = named;
    }

    void load(CatalogEntry entry) {
        switch (entry) {
            case CatalogEntry.Request(Request request) -> requests.pending.add(request);
            case CatalogEntry.View draft when draft.stage() == CatalogEntry.Kind.DRAFT -> drafts.put(draft.view());
            case CatalogEntry.View other -> retired.addLast(other.view());
            case CatalogEntry.Frozen(long view) -> frozen.add(view);
            case CatalogEntry.Closing(long draft) -> closing.add(draft);
            default -> requests.endings.add(((CatalogEntry.Ending) entry).ending());
        }
    }

    void save(Consumer<CatalogEntry> entries) {
        requests.pending.forEach(request -> entries.accept(new CatalogEntry.Request(request)));
        drafts().forEach(view -> entries.accept(new CatalogEntry.View(CatalogEntry.Kind.DRAFT, view)));
        frozen.forEach(view -> entries.accept(new CatalogEntry.Frozen(view)));
        closing.forEach(draft -> entries.accept(new CatalogEntry.Closing(draft)));
        retired().forEach(view -> entries.accept(new CatalogEntry.View(CatalogEntry.Kind.RETIRED, view)));
        requests.endings.forEach(ending -> entries.accept(new CatalogEntry.Ending(ending)));
    }

    public Collection<ViewDef> drafts() {
        return drafts.all();
    }

    public Optional<ViewDef> draftOf(ViewDef view) {
        return Optional.ofNullable(drafts.ofRelation(view.relation()));
    }

    public List<ViewDef> retired() {
        return retired.all();
    }

    public boolean isRetired(long id) {
        return retired.withId(id) != null;
    }

    public boolean isClosing(ViewDef draft) {
        return closing.contains(draft.id());
    }

    /** The ids of the definitions that the stores must no longer show as their views' latest. */
    public List<Long> closed() {
        Stream<ViewDef> replaced = named.all().stream()
                .filter(view -> draftOf(view).filter(this::isClosing).isPresent());
        return Stream.concat(replaced, retired().stream()).map(ViewDef::id).toList();
    }

    /** The ids of the definitions that must take no more steps. */
    public List<Long> frozen() {
        return List.copyOf(frozen);
    }

    public boolean isFrozen(long id) {
        return frozen.contains(id);
    }

    /** Whether the draft is sure to take its name, since the view that has it can't go on. */
    public boolean isInevitable(ViewDef draft) {
        return isClosing(draft) || replacesFrozen(draft);
    }

    /** Whether the view is sure to get other columns, because PostgreSQL has changed those that it reads. */
    public boolean isAboutToChange(ViewDef view) {
        return draftOf(view)
                .filter(draft ->
                        !draft.hasColumnsOf(view) && (replacesFrozen(draft) || (isClosing(draft) && isForced(draft))))
                .isPresent();
    }

    private boolean isForced(ViewDef draft) {
        return requests.of(draft).filter(own -> own.forced != null).isPresent();
    }

    public boolean isPending(long request) {
        return requests.pending.stream().anyMatch(pending -> pending.view.id() == request);
    }

    /** The pending requests at this stage. */
    public List<ViewDef> requestedAt(Stage stage) {
        return requests.pending.stream()
                .filter(request -> request.stage == stage)
                .map(Request::view)
                .toList();
    }

    /** Whether these drafts are current, and only wait for a transaction to commit. */
    public boolean awaitsCommit(List<ViewDef> members) {
        List<Request> early =
                requests.of(members).filter(Request::precedesCommit).toList();
        return !early.isEmpty() && early.stream().allMatch(request -> request.stage == Stage.PREPARED);
    }

    /** The pending requests whose transactions have otherwise taken effect. */
    public List<ViewDef> committed() {
        return closing.isEmpty() ? List.of() : requestedAt(Stage.COMMITTED);
    }

    /** Fails with 40001 while a committed transaction's views have yet to take on this edition of a plain view or function. */
    public void requireSwitchedTo(long edition) {
        if (committed().stream().anyMatch(view -> view.words().editions().contains(edition))) {
            throw ViewLocks.refusal();
        }
    }

    /** Whether the rest of a transaction that replaces this definition has taken effect. */
    public boolean isLeftBehind(ViewDef view) {
        List<ViewDef> committed = committed();
        return !committed.isEmpty()
                && named.withId(view.id()) != null
                && switchesOf(committed).stream()
                        .flatMap(List::stream)
                        .anyMatch(draft -> draft.relation() == view.relation());
    }

    /** How a request ended, if it did so recently. */
    public Optional<Ending> ending(long request) {
        return requests.endings.stream()
                .filter(ending -> ending.request == request)
                .findFirst();
    }

    /** The drafts, in sets that must take their names together: they read each other, as they will be or as they are, or were asked for together. */
    public List<List<ViewDef>> switches() {
        return Switches.of(named, drafts, requests.pending);
    }

    /** The switches that any of these requests is pending in. */
    List<List<ViewDef>> switchesOf(Collection<ViewDef> own) {
        Set<Long> relations = relationsOf(pendingOf(own));
        return switches().stream()
                .filter(members -> members.stream().anyMatch(draft -> relations.contains(draft.relation())))
                .toList();
    }

    private List<ViewDef> pendingOf(Collection<ViewDef> own) {
        return own.stream().filter(request -> isPending(request.id())).toList();
    }

    static Set<Long> relationsOf(List<ViewDef> views) {
        return views.stream().map(ViewDef::relation).collect(Collectors.toCollection(HashSet::new));
    }

    /** The definitions that have been asked for, and have yet to switch. */
    public List<ViewDef> requested() {
        return requests.pending.stream().map(Request::view).toList();
    }

    @Nullable
    ViewDef unnamed(long id) {
        ViewDef draft = drafts.withId(id);
        return draft != null ? draft : retired.withId(id);
    }

    void request(ViewDef view, long batch) {
        if (isPending(view.id()) || ending(view.id()).isPresent()) {
            return;
        }
        ViewDef current = named.ofRelation(view.relation());
        if (current == null) {
            throw CatalogEdit.missing(view.name());
        }
        requests.end(earlier -> earlier.view.relation() == view.relation() && earlier.batch == batch, null);
        requests.overtake(view, "replaced again");
        requests.add(view, current, batch, null);
        if (view.isPlannedAs(current)) {
            requests.end(request -> request.view.id() == view.id(), null);
            // It needs no new rows, but its labels may have been renamed.
            named.update(current.withMeanings(view.meanings()));
        }
    }

    boolean replacesFrozen(ViewDef draft) {
        ViewDef view = named.ofRelation(draft.relation());
        return view != null && isFrozen(view.id());
    }

    void giveUp(List<ViewDef> members, SqlError reason) {
        members.forEach(draft -> requests.end(request -> request.view.relation() == draft.relation(), reason));
    }

    void rename(long relation, QualifiedName name) {
        requests.rename(relation, name);
        drafts.rename(relation, name);
        retired.rename(relation, name);
    }

    /** Closes the switches of a batch that has been settled. */
    void commit(long batch) {
        List<ViewDef> own = requests.pending.stream()
                .filter(request -> request.batch == batch)
                .map(Request::view)
                .toList();
        switchesOf(own).forEach(members -> members.forEach(draft -> closing.add(draft.id())));
        requests.pending.replaceAll(request -> request.batch == batch ? request.at(Stage.COMMITTED) : request);
    }

    /** Closes those of these sets of drafts that are one whole switch. One that is being prepared is only noted as current. */
    void close(List<List<Long>> meant) {
        Map<Set<Long>, List<ViewDef>> whole = new HashMap<>();
        switches()
                .forEach(members -> whole.put(members.stream().map(ViewDef::id).collect(Collectors.toSet()), members));
        for (List<Long> ids : meant) {
            List<ViewDef> members = whole.get(new HashSet<>(ids));
            if (members != null) {
                Set<Long> early = requests.of(members)
                        .filter(Request::precedesCommit)
                        .map(Request::batch)
                        .collect(Collectors.toSet());
                if (early.isEmpty()) {
                    closing.addAll(ids);
                } else {
                    requests.pending.replaceAll(
                            request -> early.contains(request.batch) ? request.at(Stage.PREPARED) : request);
                }
            }
        }
    }

    /** @param onRewritten told of each view that takes another query */
    void complete(CatalogChange.SwitchViews change, LongConsumer onRewritten) {
        Set<Long> replaced = new HashSet<>();
        Set<Long> unambiguous = new HashSet<>(Objects.requireNonNullElse(change.unambiguous(), List.of()));
        List<ViewDef> before = List.copyOf(named.all());
        for (ViewDef draft : List.copyOf(drafts())) {
            Frontier frontier = change.frontiers().get(draft.id());
            if (frontier != null && closing.remove(draft.id())) {
                ViewDef old = named.require(draft.scan());
                replaced.add(old.id());
                if (!draft.isWrittenAs(old)) {
                    onRewritten.accept(old.relation());
                }
                promote(draft.succeeding(old, change.seq(), frontier, unambiguous.contains(draft.id())));
            }
        }
        retired.add(before.stream().filter(view -> replaced.contains(view.id())).toList());
    }

    /** Gives a draft its name. */
    void promote(ViewDef draft) {
        named.put(draft);
        closing.remove(draft.id());
        drafts.remove(draft.relation());
        requests.end(request -> request.view.relation() == draft.relation(), null);
    }

    /** Lets go of all that belongs to a view that has been dropped. */
    void dropped(ViewDef view) {
        requests.overtake(view, "dropped");
        draftOf(view).ifPresent(draft -> closing.remove(draft.id()));
        retired.forgetRelation(view.relation());
        forgetReadersOf(view.id());
    }

    /** Forgets a retired definition, and those that read it. */
    void forget(long id) {
        if (isRetired(id)) {
            retired.forgetWithReaders(id);
        }
    }

    /** Forgets the retired definitions that read a table or view which is gone. */
    void forgetReadersOf(long id) {
        retired.forgetWithReaders(id);
    }

    ForcedSwitches forced() {
        return new ForcedSwitches(named, this);
    }

    void derive(long version) {
        drafts = Drafts.derive(named, new ViewNames(requested()), drafts, version);
    }

    /** Brings the drafts into line with the requests and the named views, after a batch of changes. */
    void settle(long version) {
        frozen.removeIf(id -> named.withId(id) == null && !isRetired(id));
        if (requests.pending.isEmpty() && closing.isEmpty()) {
            drafts = new ViewNames(List.of());
            return;
        }
        derive(version);
        // Clients are waiting for a closing switch, so nothing may make it start again or wait for another fill.
        boolean disturbed = closing.stream().anyMatch(id -> drafts.withId(id) == null)
                || switches().stream()
                        .anyMatch(members ->
                                members.stream().map(this::isClosing).distinct().count() > 1)
                || requests.pending.stream()
                        .filter(Request::precedesCommit)
                        .anyMatch(request ->
                                draftOf(request.view).filter(this::isClosing).isPresent());
        if (disturbed) {
            throw ViewLocks.refusal();
        }
        if (!frozen.isEmpty()) {
            switches().stream()
                    .filter(members -> members.stream().anyMatch(this::replacesFrozen))
                    .forEach(forced()::settleFrozen);
        }
    }
}
