package io.freshet.worker.exchange;

import io.freshet.core.Check;
import io.freshet.worker.exchange.Message.Hop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One range's part in bringing every range's rows to every other, a stage at a time. A hop ends when each of its
 * sources has sent, so the last one ends only when every range has begun the stage. Rows for the same range are joined
 * as they meet, so each hop has fewer pieces to handle than the last.
 */
final class Shuffle {
    private final Routes routes;
    private final BiConsumer<Integer, Message> post;
    private final List<List<Integer>> targets;
    private final List<List<Integer>> sources;
    /** A source may be a stage ahead of this range. */
    private final Map<Integer, ArrayDeque<Hop>> arrived = new HashMap<>();

    /** The rows for this range, and for each one that the hops still to come can reach, nearest first. */
    private List<byte[]> held = List.of();

    private int hop;

    Shuffle(Routes routes, BiConsumer<Integer, Message> post) {
        this.routes = routes;
        this.post = post;
        this.targets =
                IntStream.range(0, routes.hops()).mapToObj(routes::targets).toList();
        this.sources =
                IntStream.range(0, routes.hops()).mapToObj(routes::sources).toList();
        this.hop = routes.hops();
        sources.forEach(ranges -> ranges.forEach(range -> arrived.put(range, new ArrayDeque<>())));
    }

    /** Begins a stage with this range's rows for each range, itself included. */
    void begin(List<byte[]> rows) {
        held = routes.nearestFirst(rows);
        hop = 0;
        sendHop();
    }

    /** Takes a source's message, and says whether the current hop can now end. */
    boolean receive(int source, Hop message) {
        from(source).add(message);
        return hop < routes.hops() && awaited().isEmpty();
    }

    /** Goes through the hops that can end, and gives the stage's rows for this range once they are all here. */
    @Nullable
    List<byte[]> advance() {
        while (hop < routes.hops()) {
            if (awaited().isPresent()) {
                return null;
            }
            List<List<byte[]>> parts = new ArrayList<>(List.of(held));
            sources.get(hop).forEach(source -> parts.add(from(source).remove().rows()));
            held = join(parts);
            hop++;
            sendHop();
        }
        List<byte[]> rows = held;
        held = List.of();
        return rows;
    }

    /** A range that the current hop is waiting for. */
    OptionalInt awaited() {
        if (hop < routes.hops()) {
            for (int source : sources.get(hop)) {
                if (from(source).isEmpty()) {
                    return OptionalInt.of(source);
                }
            }
        }
        return OptionalInt.empty();
    }

    private void sendHop() {
        if (hop == routes.hops()) {
            return;
        }
        List<Integer> ranges = targets.get(hop);
        for (int digit = 1; digit <= ranges.size(); digit++) {
            post.accept(ranges.get(digit - 1), new Hop(withDigit(digit)));
        }
        held = withDigit(0);
    }

    private List<byte[]> withDigit(int digit) {
        List<byte[]> rows = new ArrayList<>();
        for (int distance = digit; distance < held.size(); distance += routes.base()) {
            rows.add(held.get(distance));
        }
        return rows;
    }

    /** Joins what the lists have at each place. None is longer than the first. */
    private static List<byte[]> join(List<List<byte[]>> lists) {
        List<byte[]> joined = new ArrayList<>();
        for (int place = 0; place < lists.getFirst().size(); place++) {
            int length = 0;
            for (List<byte[]> list : lists) {
                length += place < list.size() ? list.get(place).length : 0;
            }
            ByteBuffer rows = ByteBuffer.allocate(length);
            for (List<byte[]> list : lists) {
                if (place < list.size()) {
                    rows.put(list.get(place));
                }
            }
            joined.add(rows.array());
        }
        return joined;
    }

    private ArrayDeque<Hop> from(int source) {
        return Check.notNull(arrived.get(source), "a range that sends rows to this one");
    }
}
