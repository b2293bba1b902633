package io.freshet.capture.follow;

import io.freshet.capture.log.PartCopy;
import io.freshet.connect.api.Part;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies that one command is to start and to end. */
final class CopyPlan {
    private record Place(long tableId, long tag) {}

    private final RandomGenerator random;
    private final Copier copier;
    private final long since;
    private final Map<Place, PartCopy> started = new LinkedHashMap<>();
    private final Set<Long> ended = new LinkedHashSet<>();

    /** @param since those that it starts take no change up to here */
    CopyPlan(RandomGenerator random, Copier copier, long since) {
        this.random = random;
        this.copier = copier;
        this.since = since;
    }

    List<PartCopy> started() {
        return List.copyOf(started.values());
    }

    List<Long> ended() {
        return List.copyOf(ended);
    }

    void end(long tableId) {
        copier.copiesOf(tableId).forEach(copy -> ended.add(copy.id()));
    }

    /** Copies the parts that are new or have other contents, and empties those that are gone. */
    void follow(long tableId, List<Part> before, List<Part> now, boolean beside) {
        Map<Long, Part> left = new LinkedHashMap<>();
        before.forEach(part -> left.put(part.tag(), part));
        for (Part part : now) {
            Part was = left.remove(part.tag());
            PartCopy running = copier.copyOf(tableId, part.tag());
            if (was == null
                    || was.content() != part.content()
                    || (running != null && !running.part().equals(part))) {
                start(tableId, part, beside, was != null);
            }
        }
        left.values().forEach(gone -> start(tableId, gone.emptied(), beside, true));
        if (!beside) {
            start(tableId, PartCopy.FENCE, false, false);
        }
    }

    /** From now on nothing reads the table, so its parts are copied straight into it. */
    void setAside(long tableId) {
        Map<Long, PartCopy> copies = new LinkedHashMap<>();
        Stream.concat(
                        copier.copiesOf(tableId).stream(),
                        started.values().stream().filter(copy -> copy.tableId() == tableId))
                .forEach(copy -> copies.put(copy.part().tag(), copy));
        copies.values().forEach(copy -> start(tableId, copy.part(), false, false));
        start(tableId, PartCopy.FENCE, false, false);
    }

    /** Starts a copy again, from nothing. */
    void restart(PartCopy copy) {
        start(copy.tableId(), copy.part(), copy.beside(), false);
    }

    /** Starts a copy whose earlier rows have gone from its table. */
    void startPurged(PartCopy copy) {
        replace(copy, copy.tableId(), copy.part(), false, false);
    }

    /** @param inTable whether the table has rows of the part, if no copy of it is under way */
    void start(long tableId, Part part, boolean beside, boolean inTable) {
        PartCopy last = started.getOrDefault(new Place(tableId, part.tag()), copier.copyOf(tableId, part.tag()));
        replace(
                last,
                tableId,
                part,
                beside,
                last == null
                        ? inTable
                        : last.inTable()
                                || (!last.beside() && !last.part().segments().isEmpty()));
    }

    private void replace(@Nullable PartCopy last, long tableId, Part part, boolean beside, boolean inTable) {
        Place place = new Place(tableId, part.tag());
        if (last != null && !started.containsKey(place)) {
            ended.add(last.id());
        }
        started.put(
                place,
                PartCopy.start(
                        random, tableId, part, beside, inTable, Math.max(since, last == null ? 0 : last.since())));
    }
}
