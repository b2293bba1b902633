package io.freshet.controller.placement;

import io.freshet.controller.placement.Group.Member;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a run of each group take the checkpoint that its next shadow starts from. */
final class Origins {
    private static final Logger LOG = LoggerFactory.getLogger(Origins.class);

    private record Request(Preparation preparation, long origin, long number, Duration askedAt) {}

    private final Env env;
    private final Workers workers;

    /** By group. */
    private final Map<Long, Request> requests = new HashMap<>();

    Origins(Env env, Workers workers) {
        this.env = env;
        this.workers = workers;
    }

    /** Keeps a request standing for what the group is to prepare next, if there is anything and a run can serve. */
    void ask(Group group, @Nullable Preparation next, Duration now) {
        Request request = requests.get(group.id());
        if (request != null
                && request.preparation().equals(next)
                && originOf(group, request).isPresent()) {
            return;
        }
        requests.remove(group.id());
        if (next != null) {
            // Readers wait while a holder saves, so a standby is asked first.
            candidates(group)
                    .filter(member -> !next.wasDeclinedBy(member.run()))
                    .min(Comparator.comparing(member -> member.health().leased()))
                    .ifPresent(origin -> requests.put(
                            group.id(),
                            new Request(next, origin.run().id(), env.random().nextLong(1, Long.MAX_VALUE), now)));
        }
    }

    void forget(long group) {
        requests.remove(group);
    }

    void keepOnly(List<Group> groups) {
        requests.keySet().retainAll(groups.stream().map(Group::id).toList());
    }

    Optional<Duration> askedAt(Group group) {
        return Optional.ofNullable(requests.get(group.id())).map(Request::askedAt);
    }

    @Nullable
    Part partOf(Run run) {
        Request request = requests.get(run.group());
        return request != null && request.origin() == run.id() ? new Part.Save(request.number()) : null;
    }

    /** The group's next shadow, once every range has saved. */
    Optional<Run> newShadow(Group group) {
        Request request = requests.get(group.id());
        if (request == null) {
            return Optional.empty();
        }
        Run origin = originOf(group, request).orElseThrow().run();
        List<@Nullable Readiness> ranges = workers.readiness(origin);
        if (!(ranges.getFirst() instanceof Readiness.Saved saved) || saved.request() != request.number()) {
            return Optional.empty();
        }
        if (ranges.contains(new Readiness.Saved(saved.request(), saved.moment(), false))) {
            request.preparation().declinedBy(origin);
            requests.remove(group.id());
            return Optional.empty();
        }
        if (!ranges.stream().allMatch(saved::equals)) {
            return Optional.empty();
        }
        Upcoming upcoming = request.preparation().upcoming();
        Run shadow = origin.shadowAt(saved.moment(), env.random().nextLong(1, Long.MAX_VALUE), upcoming);
        LOG.info(
                "Starting run {} of group {} on {}, to compute {} ahead",
                shadow.id(),
                group.id(),
                shadow.workerNames(),
                upcoming);
        return Optional.of(shadow);
    }

    private static Stream<Member> candidates(Group group) {
        return group.staying().stream().filter(member -> member.health().isReady());
    }

    private static Optional<Member> originOf(Group group, Request request) {
        return candidates(group)
                .filter(member -> member.run().id() == request.origin())
                .findFirst();
    }
}
