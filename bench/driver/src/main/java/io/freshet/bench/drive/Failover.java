package io.freshet.bench.drive;

import io.freshet.bench.wire.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where one subscriber tries again. Each has its own order of the gateways, so that a lost one's spread over the rest. */
final class Failover {
    private final List<Integer> order;
    private int tried;

    /** @param turn differs between subscribers, and picks the first gateway */
    Failover(int turn, int gateways) {
        order = new ArrayList<>(IntStream.range(turn, turn + gateways).boxed().toList());
        Collections.shuffle(order.subList(1, gateways), new SplittableRandom(turn));
    }

    /**
     * Puts the gateways that one has named at its login first, in its order.
     *
     * @param named the value of {@code freshet.gateways}, which an earlier release leaves empty
     * @param usable the gateways by their turns
     */
    void follow(String named, List<Endpoint> usable) {
        List<String> addresses =
                Stream.of(named.split(",")).map(entry -> entry.split("/", 2)[0]).toList();
        ToIntFunction<Integer> place = turn -> {
            Endpoint gateway = usable.get(turn % usable.size());
            int index = addresses.indexOf(gateway.host() + ":" + gateway.port());
            return index < 0 ? addresses.size() : index;
        };
        if (place.applyAsInt(order.get(tried % order.size())) == 0) {
            order.sort(Comparator.comparingInt(place));
            tried = 0;
        }
    }

    /** The turn of the gateway to try now. */
    int next() {
        return order.get(++tried % order.size());
    }
}
