package io.freshet.worker.exchange;

import io.freshet.core.Check;
import io.freshet.worker.exchange.Message.Hop;
import io.freshet.worker.exchange.Message.Packet;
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
 * sources has sent, so the last one ends only when every range has begun the stage.
 */
final class Shuffle {
    private final Routes routes;
    private final BiConsumer<Integer, Message> post;
    private final List<List<Integer>> targets;
    private final List<List<Integer>> sources;
    /** A source may be a stage ahead of this range. */
    private final Map<Integer, ArrayDeque<Hop>> arrived = new HashMap<>();

    private List<Packet> held = new ArrayList<>();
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

    /** Begins a stage with this range's rows for each range, itself included. Empty ones don't travel. */
    void begin(List<byte[]> rows) {
        held = new ArrayList<>();
        for (int range = 0; range < rows.size(); range++) {
            if (rows.get(range).length > 0) {
                held.add(new Packet(range, rows.get(range)));
            }
        }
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
            sources.get(hop).forEach(source -> held.addAll(from(source).remove().packets()));
            hop++;
            sendHop();
        }
        List<byte[]> rows = new ArrayList<>(held.size());
        held.forEach(packet -> rows.add(packet.rows()));
        held = new ArrayList<>();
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
        List<List<Packet>> byDigit = new ArrayList<>();
        for (int digit = 0; digit <= ranges.size(); digit++) {
            byDigit.add(new ArrayList<>());
        }
        held.forEach(
                packet -> byDigit.get(routes.digit(hop, packet.destination())).add(packet));
        held = byDigit.getFirst();
        for (int digit = 1; digit <= ranges.size(); digit++) {
            post.accept(ranges.get(digit - 1), new Hop(byDigit.get(digit)));
        }
    }

    private ArrayDeque<Hop> from(int source) {
        return Check.notNull(arrived.get(source), "a range that sends rows to this one");
    }
}
