package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.controller.placement.Group;
import io.freshet.controller.placement.Preparations;
import io.freshet.controller.placement.RangeReport;
import io.freshet.controller.placement.Run;
import io.freshet.controller.placement.SavedRange;
import io.freshet.controller.placement.SavedRuns;
import io.freshet.controller.placement.Succession;
import io.freshet.controller.placement.WorkerId;
import io.freshet.controller.placement.Workers;
import io.freshet.controller.protocol.Work;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.net.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The leader's sessions with the workers: it files their reports, and tells each its share of the placement. */
final class Dispatcher {
    private record Duty(Run run, Work.Standing standing) {}

    private final Workers workers;
    private final Succession succession;
    private final Preparations preparations;
    private final SavedRuns saved;
    private final Supplier<ClusterConfig> config;
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Packer packer;

    Dispatcher(
            Workers workers,
            Succession succession,
            Preparations preparations,
            SavedRuns saved,
            Packer packer,
            Supplier<ClusterConfig> config) {
        this.preparations = preparations;
        this.saved = saved;
        this.packer = packer;
        this.succession = succession;
        this.config = config;
        this.workers = workers;
    }

    Link.Listener<Work.Report> accept(Link<Work.Orders> link) {
        Session session = new Session(link);
        sessions.add(session);
        return session;
    }

    /** Sends each worker whatever has changed. A later {@code rank} is higher, so it overrules earlier orders. */
    void dispatch(List<Group> groups, Catalog catalog, long rank) {
        Map<WorkerId, List<Duty>> duties = new HashMap<>();
        for (Group group : groups) {
            long heir = preparations.keepsLeasesFrom(group)
                    ? Run.NONE
                    : succession.heir(group).map(Run::id).orElse(Run.NONE);
            for (Group.Member member : group.members()) {
                Run run = member.run();
                List<Long> carried = group.isCoveredBy(member) ? group.carried() : List.of();
                assign(run, run.id() == heir ? rank : 0, dropped(group, run, carried), cover(group, member), duties);
            }
            preparations.shadowOf(group).ifPresent(run -> assign(run, 0, dropped(group, run, List.of()), null, duties));
        }
        Set<Long> groupIds = groups.stream().map(Group::id).collect(Collectors.toSet());
        Map<String, Integer> atWork = new HashMap<>();
        Map<String, String> machines = new HashMap<>();
        Set<String> withDuties = duties.keySet().stream().map(WorkerId::name).collect(Collectors.toSet());
        for (NodeSpec node : config.get().nodes()) {
            if (withDuties.contains(node.name())) {
                machines.put(node.name(), node.machine());
                atWork.merge(node.machine(), 1, Integer::sum);
            }
        }
        for (Session session : sessions) {
            if (session.worker != null && session.link.isWritable()) {
                session.order(
                        atWork.getOrDefault(machines.get(session.worker.name()), 0),
                        duties.getOrDefault(session.worker, List.of()),
                        saved.useless(session.worker, groupIds),
                        catalog);
            }
        }
        packer.endRound();
    }

    private void assign(
            Run run, long rank, List<Long> dropped, Work.@Nullable Cover cover, Map<WorkerId, List<Duty>> duties) {
        Work.Standing standing = new Work.Standing(run.id(), rank, dropped, cover, preparations.partOf(run));
        for (WorkerId worker : run.workers()) {
            duties.computeIfAbsent(worker, _ -> new ArrayList<>()).add(new Duty(run, standing));
            // Only range 0 publishes, so the others have no rank.
            standing = new Work.Standing(run.id(), 0, dropped, cover, standing.part());
        }
    }

    private static Work.@Nullable Cover cover(Group group, Group.Member member) {
        if (group.isCoveredBy(member)) {
            return Work.Cover.COVERING;
        }
        return member.health().leased() && group.members().stream().anyMatch(group::isCoveredBy)
                ? Work.Cover.COVERED
                : null;
    }

    private static List<Long> dropped(Group group, Run run, List<Long> carried) {
        if (run.views().size() == group.views().size()) {
            return List.of();
        }
        Set<Long> live = new HashSet<>(group.views());
        live.addAll(carried);
        return run.views().stream().filter(view -> !live.contains(view)).toList();
    }

    private final class Session implements Link.Listener<Work.Report> {
        private final Link<Work.Orders> link;
        private final Set<Long> built = new HashSet<>();
        private @Nullable WorkerId worker;
        private @Nullable List<Work.Standing> ordered;
        private List<SavedRange.Id> discarded = List.of();
        private int toldAtWork;

        Session(Link<Work.Orders> link) {
            this.link = link;
        }

        @Override
        public void onMessage(Work.Report report) {
            if (worker == null) {
                report.ranges().stream().map(RangeReport::run).forEach(built::add);
            }
            worker = report.worker();
            workers.heard(worker, report.capacity(), report.ranges(), report.loads());
            workers.sick().heard(worker, report.health());
            if (report.saved() != null) {
                saved.heard(worker, report.saved());
            }
        }

        @Override
        public void onClosed() {
            sessions.remove(this);
            if (worker != null) {
                workers.disconnected(worker);
            }
        }

        void order(int atWork, List<Duty> duties, List<SavedRange.Id> useless, Catalog catalog) {
            List<Work.Standing> standings = new ArrayList<>();
            List<Work.Build> builds = new ArrayList<>();
            for (Duty duty : duties) {
                if (built.contains(duty.run().id())) {
                    standings.add(duty.standing());
                } else {
                    packer.of(duty.run().views(), catalog).ifPresent(definitions -> {
                        builds.add(new Work.Build(duty.run(), definitions));
                        standings.add(duty.standing());
                    });
                }
            }
            if (standings.equals(ordered) && useless.equals(discarded) && atWork == toldAtWork) {
                return;
            }
            built.clear();
            standings.forEach(standing -> built.add(standing.run()));
            ordered = standings;
            discarded = useless;
            toldAtWork = atWork;
            link.send(new Work.Orders(config.get().epoch(), builds, standings, useless, atWork));
        }
    }
}
