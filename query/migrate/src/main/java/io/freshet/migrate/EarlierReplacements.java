package io.freshet.migrate;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Replacements.Ending;
import io.freshet.catalog.Replacements.Request;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The views that are being replaced in a catalog that is being edited. {@link io.freshet.catalog.Replacements} explains the stages. */
final class EarlierReplacements {
    private static final int KEPT_ENDINGS = 256;

    private final Release release;
    private final EarlierViews named;
    private final List<Request> requests;
    private final SortedSet<Long> closing;
    private final List<ViewDef> retired;
    private final List<Ending> endings;
    private EarlierViews drafts = new EarlierViews();

    EarlierReplacements(Release release, EarlierViews named, EarlierCatalog.Replacing saved) {
        this.release = release;
        this.named = named;
        this.requests = new ArrayList<>(saved.requests());
        this.closing = new TreeSet<>(saved.closing());
        this.retired = new ArrayList<>(saved.retired());
        this.endings = new ArrayList<>(saved.endings());
        saved.drafts().forEach(drafts::put);
    }

    EarlierCatalog.Replacing save() {
        return new EarlierCatalog.Replacing(requests, drafts.all(), List.copyOf(closing), retired, endings);
    }

    List<ViewDef> requested() {
        return requests.stream().map(Request::view).toList();
    }

    boolean hasDraftOf(ViewDef view) {
        return drafts.ofRelation(view.relation()).isPresent();
    }

    void request(ViewDef view, long batch) {
        if (requests.stream().anyMatch(pending -> pending.view().id() == view.id())
                || endings.stream().anyMatch(ending -> ending.request() == view.id())) {
            return;
        }
        ViewDef current = named.require(view.relation());
        end(earlier -> earlier.view().relation() == view.relation() && earlier.batch() == batch, null);
        overtake(view, "replaced again");
        add(view, batch);
        if (Objects.equals(view.dialect(), current.dialect())
                && view.sql().equals(current.sql())
                && view.plan().equals(current.plan())
                && view.columns().equals(current.columns())) {
            end(request -> request.view().id() == view.id(), null);
        }
    }

    /** Closes at once the views that these definitions replace, and gives up whatever else was being replaced over the source. */
    void force(String source, List<ViewDef> views, long batch) {
        for (List<ViewDef> members : switches()) {
            if (members.stream()
                    .anyMatch(draft -> draft.sources().contains(source)
                            || named.require(draft.relation()).sources().contains(source))) {
                Release.require(members.stream().noneMatch(this::isClosing));
                giveUp(
                        members,
                        new SqlError(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access because source " + source + " changed meanwhile"));
            }
        }
        views.forEach(view -> add(view, batch));
        deriveDrafts(batch);
        for (List<ViewDef> members : switches()) {
            if (members.stream().flatMap(draft -> requestFor(draft).stream()).anyMatch(own -> own.batch() == batch)) {
                closing.addAll(idsOf(members));
            }
        }
    }

    void tie(long batch) {
        requests.replaceAll(
                request -> request.batch() == batch ? new Request(request.view(), batch, true, null, null) : request);
    }

    void abandon(long id, SqlError reason) {
        for (List<ViewDef> members : switches()) {
            boolean meant = members.stream()
                    .anyMatch(draft -> draft.id() == id
                            || requestFor(draft)
                                    .filter(own -> own.view().id() == id)
                                    .isPresent());
            if (meant && members.stream().noneMatch(this::isClosing)) {
                giveUp(members, reason);
            } else if (meant && release == Release.V0_4) {
                closing.addAll(idsOf(members));
            }
        }
    }

    /** Closes those of these sets of drafts that are one whole switch. */
    void close(List<List<Long>> meant) {
        Map<Set<Long>, List<Long>> whole =
                switches().stream().map(EarlierReplacements::idsOf).collect(Collectors.toMap(Set::copyOf, ids -> ids));
        for (List<Long> ids : meant) {
            List<Long> found = whole.get(Set.copyOf(ids));
            if (found != null && (release != Release.V0_1 || found.equals(ids))) {
                closing.addAll(ids);
            }
        }
    }

    void complete(CatalogChange.SwitchViews change) {
        List<Long> unambiguous = Objects.requireNonNullElse(change.unambiguous(), List.of());
        List<ViewDef> before = named.all();
        Set<Long> replaced = new HashSet<>();
        for (ViewDef draft : drafts.all()) {
            Frontier frontier = change.frontiers().get(draft.id());
            if (frontier != null && closing.remove(draft.id())) {
                ViewDef old = named.require(draft.relation());
                replaced.add(old.id());
                named.put(EarlierDefinitions.succeeding(
                        release, draft, old, change.seq(), frontier, unambiguous.contains(draft.id())));
                drafts.remove(draft.relation());
                end(request -> request.view().relation() == draft.relation(), null);
            }
        }
        retired.addAll(
                0, before.stream().filter(view -> replaced.contains(view.id())).toList());
    }

    void dropped(ViewDef view) {
        overtake(view, "dropped");
        drafts.ofRelation(view.relation()).ifPresent(draft -> closing.remove(draft.id()));
        forget(old -> old.relation() == view.relation() || old.plan().reads(view.id()));
    }

    /** Forgets these retired definitions, and those that read them. 0.1.0 missed a reader that came before its input. */
    void forget(Predicate<ViewDef> which) {
        Set<Long> gone = new HashSet<>();
        Predicate<ViewDef> goes =
                view -> (which.test(view) || (!gone.isEmpty() && view.plan().readsAny(gone))) && gone.add(view.id());
        boolean mayBeMore = true;
        while (mayBeMore) {
            mayBeMore = retired.removeIf(goes) && release != Release.V0_1;
        }
    }

    /** Brings the drafts into line with the requests and the named views, after a batch of changes. */
    void settle(long version) {
        deriveDrafts(version);
        Release.require(Set.copyOf(idsOf(drafts.all())).containsAll(closing));
        Release.require(switches().stream()
                .allMatch(members ->
                        members.stream().map(this::isClosing).distinct().count() == 1));
    }

    /** Each request gets a draft, and so does each view that reads it at any depth. */
    private void deriveDrafts(long version) {
        EarlierViews requested = new EarlierViews();
        requested().forEach(requested::put);
        Map<Long, ViewDef> waiting = new LinkedHashMap<>();
        Predicate<ViewDef> readsWaiting = view -> !waiting.isEmpty()
                && view.plan().find(Plan.ViewScan.class).stream()
                        .anyMatch(scan -> waiting.containsKey(scan.relation()));
        for (ViewDef view : named.all()) {
            requested
                    .ofRelation(view.relation())
                    .or(() -> Optional.of(view).filter(readsWaiting))
                    .ifPresent(wanted -> waiting.put(view.relation(), wanted));
        }
        EarlierViews derived = new EarlierViews();
        while (!waiting.isEmpty()) {
            ViewDef next = waiting.values().stream()
                    .filter(readsWaiting.negate())
                    .findFirst()
                    .orElseThrow(Release::refusal);
            derived.put(EarlierDefinitions.draft(
                    release,
                    next,
                    drafts.ofRelation(next.relation()).orElse(null),
                    version,
                    scan -> derived.ofRelation(scan.relation()).orElseGet(() -> named.require(scan))));
            waiting.remove(next.relation());
        }
        drafts = derived;
    }

    /** The drafts, in sets that take their names together. 0.1.0 had them in the order in which the sets merged. */
    private List<List<ViewDef>> switches() {
        Map<Long, Set<Long>> links = links();
        List<ViewDef> all = drafts.all();
        Map<Long, Long> switchOf = new HashMap<>();
        Map<Long, List<ViewDef>> merged = new LinkedHashMap<>();
        for (ViewDef draft : all) {
            Set<Long> joined = links.getOrDefault(draft.id(), Set.of()).stream()
                    .map(switchOf::get)
                    .filter(Objects::nonNull)
                    .collect(Collectors.toSet());
            List<ViewDef> members = new ArrayList<>();
            if (!joined.isEmpty()) {
                merged.entrySet()
                        .removeIf(other -> joined.contains(other.getKey()) && members.addAll(other.getValue()));
            }
            members.add(draft);
            members.forEach(member -> switchOf.put(member.id(), draft.id()));
            merged.put(draft.id(), members);
        }
        if (release != Release.V0_1) {
            merged.clear();
            all.forEach(draft -> merged.computeIfAbsent(switchOf.get(draft.id()), _ -> new ArrayList<>())
                    .add(draft));
        }
        return List.copyOf(merged.values());
    }

    /** For each draft's id, those that it reads or was asked for with. 0.4.0 added what the definition that it replaces reads. */
    private Map<Long, Set<Long>> links() {
        Map<Long, Long> batches = new HashMap<>();
        requests.forEach(request -> batches.putIfAbsent(request.view().relation(), request.batch()));
        Map<Long, Long> firstOfBatch = new HashMap<>();
        Map<Long, Set<Long>> links = new HashMap<>();
        for (ViewDef draft : drafts.all()) {
            Set<Long> own = links.computeIfAbsent(draft.id(), _ -> new HashSet<>());
            own.addAll(draft.plan().scannedIds());
            Long batch = batches.get(draft.relation());
            if (batch != null) {
                own.add(firstOfBatch.computeIfAbsent(batch, _ -> draft.id()));
            }
            if (release == Release.V0_4) {
                for (Plan.ViewScan scan : named.require(draft.relation()).plan().find(Plan.ViewScan.class)) {
                    drafts.ofRelation(scan.relation()).ifPresent(input -> {
                        own.add(input.id());
                        links.computeIfAbsent(input.id(), _ -> new HashSet<>()).add(draft.id());
                    });
                }
            }
        }
        return links;
    }

    private void add(ViewDef view, long batch) {
        requests.add(new Request(view, batch, release.isAtLeast(Release.V0_3) ? Boolean.FALSE : null, null, null));
    }

    /** Gives up the view's request, and those that are tied to it. */
    private void overtake(ViewDef view, String fate) {
        requestFor(view)
                .ifPresent(own -> end(
                        request -> request.view().relation() == view.relation()
                                || (request.batch() == own.batch() && Boolean.TRUE.equals(own.tied())),
                        new SqlError(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "materialized view " + view.name() + " was " + fate + " before the switch")));
    }

    private void giveUp(List<ViewDef> members, SqlError reason) {
        members.forEach(draft -> end(request -> request.view().relation() == draft.relation(), reason));
    }

    private void end(Predicate<Request> which, @Nullable SqlError error) {
        requests.removeIf(request ->
                which.test(request) && endings.add(new Ending(request.view().id(), error)));
        endings.subList(0, Math.max(0, endings.size() - KEPT_ENDINGS)).clear();
    }

    private Optional<Request> requestFor(ViewDef view) {
        return requests.stream()
                .filter(request -> request.view().relation() == view.relation())
                .findFirst();
    }

    private boolean isClosing(ViewDef draft) {
        return closing.contains(draft.id());
    }

    private static List<Long> idsOf(List<ViewDef> views) {
        return views.stream().map(ViewDef::id).toList();
    }
}
