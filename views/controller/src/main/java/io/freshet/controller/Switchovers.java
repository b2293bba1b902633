package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.KeptView;
import io.freshet.catalog.Replacements;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.placement.Group;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.store.StoreInspector;
import io.freshet.store.ViewStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes replacements of views through their steps, which {@link Replacements} describes. Each step is a change to the catalog, so the next leader carries on. */
final class Switchovers {
    private static final Logger LOG = LoggerFactory.getLogger(Switchovers.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(250);

    /** A view is not switched to sources that have had no moment for this long. */
    private static final long STALLED_MICROS = 5_000_000;

    /** How long current drafts are kept for a transaction that has prepared them. Its gateway may be gone. */
    private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(30);

    private static final SqlError NEVER_COMMITTED = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access because a transaction in the same switch took too long to commit");

    private final Env env;
    private final ControllerState state;
    private final CatalogDesk desk;
    private final StoreInspector stores;
    private final long retiredNanos;
    private final long keptNanos;
    private final Map<Long, Long> retiredAt = new HashMap<>();
    private final Map<Long, Long> droppedAt = new HashMap<>();
    private final Map<Long, Long> preparedAt = new HashMap<>();

    private final DraftProgress progress = new DraftProgress();

    private int unanswered;

    Switchovers(Env env, ControllerState state, CatalogDesk desk) {
        this.env = env;
        this.state = state;
        this.desk = desk;
        this.stores = new StoreInspector(env);
        this.retiredNanos = env.config().get(ClusterSetting.VIEWS_RETIRED).toNanos();
        this.keptNanos = env.config().get(ClusterSetting.VIEWS_KEPT).toNanos();
    }

    void advance(List<Group> groups) {
        Replacements replacements = state.catalog().replacements();
        if (unanswered > 0) {
            return;
        }
        forgetOldest(state.catalog());
        overdue(idsOf(replacements.requestedAt(Replacements.Stage.PREPARED)), preparedAt, COMMIT_PATIENCE.toNanos())
                .findFirst()
                .ifPresent(this::giveUpPrepared);
        if (replacements.drafts().isEmpty()) {
            return;
        }
        List<Group> broken = groups.stream()
                .filter(group -> !group.superseded() && group.isBroken())
                .toList();
        List<List<ViewDef>> switches = replacements.switches();
        switches.stream()
                .filter(drafts -> !isRenewal(drafts))
                .flatMap(List::stream)
                .filter(draft -> !replacements.isClosing(draft))
                .forEach(draft -> abandonIfBroken(draft, broken));
        Map<Long, Group> settled = new HashMap<>();
        groups.stream()
                .filter(Group::isSettled)
                .forEach(group -> group.views().forEach(view -> settled.put(view, group)));
        progress.keepOnly(replacements.drafts().stream().map(ViewDef::id).collect(Collectors.toSet()));
        Set<Long> stopped = groups.stream()
                .filter(Group::isStopped)
                .map(group -> group.views().getFirst())
                .collect(Collectors.toSet());
        Predicate<ViewDef> isSettled = draft -> replacements.isClosing(draft) || settled.containsKey(draft.id());
        List<List<ViewDef>> due = switches.stream()
                .filter(drafts -> !replacements.awaitsCommit(drafts))
                .filter(drafts -> isRenewal(drafts)
                        ? drafts.stream().anyMatch(isSettled.or(draft -> stopped.contains(draft.id())))
                        : drafts.stream().allMatch(isSettled))
                .toList();
        if (!due.isEmpty()) {
            unanswered++;
            stores.describe(STATUS_TIMEOUT, statuses -> {
                unanswered--;
                advance(due, statuses, settled, stopped);
            });
        }
    }

    void close() {
        stores.close();
    }

    /** Each change costs as much as the catalog is big, so all the switches that can take a step take it together. */
    private void advance(
            List<List<ViewDef>> due, Map<Long, ViewStatus> statuses, Map<Long, Group> settled, Set<Long> stopped) {
        Catalog catalog = state.catalog();
        List<List<Long>> toClose = new ArrayList<>();
        List<Long> toSwitch = new ArrayList<>();
        Map<Long, OutdatedRows> outdated = new TreeMap<>();
        for (List<ViewDef> drafts : due) {
            List<Long> ids = drafts.stream().map(ViewDef::id).toList();
            List<ViewStatus> replaced = drafts.stream()
                    .flatMap(draft -> catalog.viewOfRelation(draft.relation()).stream())
                    .map(view -> statuses.get(view.id()))
                    .filter(Objects::nonNull)
                    .toList();
            if (replaced.size() < drafts.size()) {
                continue;
            }
            if (!catalog.replacements().isClosing(drafts.getFirst())) {
                // Each is asked about, so that their patience runs side by side.
                long current = drafts.stream()
                        .filter(draft -> isCurrent(draft, statuses.get(draft.id()), settled.get(draft.id())))
                        .count();
                if (current == drafts.size() || (isRenewal(drafts) && hasWaitedEnough(drafts, current, stopped))) {
                    toClose.add(ids);
                }
            } else if (replaced.stream().allMatch(ViewStatus::closed)) {
                toSwitch.addAll(ids);
                for (ViewDef draft : drafts) {
                    catalog.viewOfRelation(draft.relation())
                            .flatMap(old ->
                                    OutdatedRows.of(old, statuses.get(old.id()), draft, statuses.get(draft.id())))
                            .ifPresent(rows -> outdated.put(draft.id(), rows));
                }
            }
        }
        if (!toClose.isEmpty()) {
            change(new CatalogChange.CloseSwitches(toClose));
        }
        if (!toSwitch.isEmpty()) {
            LOG.info("Switching {} views to their new definitions", toSwitch.size());
            unanswered++;
            desk.switchViews(new Command.SwitchViews(toSwitch, outdated), () -> unanswered--);
        }
    }

    /** Whether the drafts only plan outdated views again. Nobody can read those, so giving the drafts up would protect nothing. */
    private boolean isRenewal(List<ViewDef> drafts) {
        return drafts.stream()
                .allMatch(draft -> state.catalog()
                        .viewOfRelation(draft.relation())
                        .filter(old -> !old.isOfThisDialect() && old.sql().equals(draft.sql()))
                        .isPresent());
    }

    /** A renewal waits only so that subscribers can resume across it. Its slow views must not keep the others unreadable. */
    private boolean hasWaitedEnough(List<ViewDef> drafts, long current, Set<Long> stopped) {
        long hopeless =
                drafts.stream().map(ViewDef::id).filter(stopped::contains).count();
        return current + hopeless == drafts.size()
                || (current > 0
                        && progress.hasWaitedForOthers(
                                drafts.getFirst().id(), state.moments().latestTickMicros()));
    }

    private boolean isCurrent(ViewDef draft, @Nullable ViewStatus status, @Nullable Group group) {
        Moment published = status == null ? null : status.published();
        Moment latest = state.moments().latest(draft.sources());
        return published != null
                && latest != null
                && group != null
                && progress.hasCaughtUp(draft.id(), published, latest, group.stepMicros())
                && state.moments().latestTickMicros() - latest.tickMicros() < STALLED_MICROS;
    }

    private void abandonIfBroken(ViewDef draft, List<Group> broken) {
        for (Group group : broken) {
            if (group.views().equals(List.of(draft.id()))) {
                String reason = "materialized view " + draft.name() + " was not replaced: its new definition needs "
                        + group.breakage();
                change(new CatalogChange.AbandonDrafts(
                        draft.id(), new SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, reason)));
            }
        }
    }

    private void forgetOldest(Catalog catalog) {
        List<Long> drops = catalog.kept().all().stream()
                .map(KeptView::droppedIn)
                .distinct()
                .toList();
        List<CatalogChange> expired = Stream.<CatalogChange>concat(
                        overdue(idsOf(catalog.replacements().retired()), retiredAt, retiredNanos)
                                .map(CatalogChange.ForgetRetired::new),
                        overdue(drops, droppedAt, keptNanos).map(CatalogChange.ForgetKept::new))
                .toList();
        if (!expired.isEmpty()) {
            submit(expired);
        }
    }

    /** The second change finds nothing to do, unless a renewal can't do without the prepared ones. */
    private void giveUpPrepared(long request) {
        change(new CatalogChange.WithdrawViews(request, NEVER_COMMITTED));
        change(new CatalogChange.AbandonDrafts(request, NEVER_COMMITTED));
    }

    private static List<Long> idsOf(List<ViewDef> views) {
        return views.stream().map(ViewDef::id).toList();
    }

    /** Those that this leader first saw among them too long ago. */
    private Stream<Long> overdue(List<Long> ids, Map<Long, Long> seenAt, long patienceNanos) {
        seenAt.keySet().retainAll(new HashSet<>(ids));
        ids.forEach(id -> seenAt.putIfAbsent(id, env.nanoTime()));
        return ids.stream().filter(id -> env.nanoTime() - seenAt.getOrDefault(id, env.nanoTime()) > patienceNanos);
    }

    private void change(CatalogChange change) {
        submit(List.of(change));
    }

    private void submit(List<CatalogChange> changes) {
        unanswered++;
        desk.change(changes, () -> unanswered--);
    }
}
