package io.freshet.bench.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Where one subscriber tries again. Each has its own order of the gateways, so that a lost one's spread over the rest. */
final class Failover {
    private final List<Integer> order;
    private int tried;

    /** @param turn differs between subscribers, and picks the first gateway */
    Failover(int turn, int gateways) {
        order = new ArrayList<>(IntStream.range(turn, turn + gateways).boxed().toList());
        Collections.shuffle(order.subList(1, gateways), new SplittableRandom(turn));
    }

    /** The turn of the gateway to try now. */
    int next() {
        return order.get(++tried % order.size());
    }
}
