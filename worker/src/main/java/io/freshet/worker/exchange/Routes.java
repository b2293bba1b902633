package io.freshet.worker.exchange;

import io.freshet.core.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Whom one range talks to. The ranges stand in a ring, and the distance from one to another is written in some base.
 * Each hop takes rows forward by one digit of the distance that they have left (Bruck's all-to-all), which works for any
 * number of ranges. With no more ranges than the base there is one hop, and every range talks to every other.
 */
final class Routes {
    private final int self;
    private final int count;
    private final int base;
    /** For each hop, what one unit of its digit is worth. */
    private final List<Integer> strides = new ArrayList<>();

    /** Takes the fewest hops that a base of {@code widest} allows, and then the least base that needs no more. */
    Routes(KeyRange range, int widest) {
        this.self = range.index();
        this.count = range.count();
        int least = 2;
        while (hops(count, least) > hops(count, widest)) {
            least++;
        }
        this.base = least;
        for (long stride = 1; stride < count; stride *= base) {
            strides.add((int) stride);
        }
    }

    int hops() {
        return strides.size();
    }

    /** The ranges that this one sends to in a hop, in the order of their digits from 1 up. */
    List<Integer> targets(int hop) {
        return distances(hop).stream()
                .map(distance -> (self + distance) % count)
                .toList();
    }

    /** The ranges that send to this one in a hop. No range does so in two hops. */
    List<Integer> sources(int hop) {
        return distances(hop).stream()
                .map(distance -> Math.floorMod(self - distance, count))
                .toList();
    }

    int base() {
        return base;
    }

    /** Rows for each range, put in the order of their distance from this one. */
    List<byte[]> nearestFirst(List<byte[]> byRange) {
        List<byte[]> byDistance = new ArrayList<>(byRange);
        Collections.rotate(byDistance, -self);
        return byDistance;
    }

    /** The next range on the way to range 0: this one's number without its highest digit. Range 0 has none. */
    int parent() {
        return self % strides.stream().filter(stride -> stride <= self).toList().getLast();
    }

    /** The ranges whose parent this one is. They are among its targets, so the tree needs no links of its own. */
    List<Integer> children() {
        List<Integer> children = new ArrayList<>();
        for (int hop = 0; hop < hops(); hop++) {
            if (strides.get(hop) > self) {
                targets(hop).stream().filter(target -> target > self).forEach(children::add);
            }
        }
        return children;
    }

    SortedSet<Integer> peers() {
        SortedSet<Integer> peers = new TreeSet<>();
        for (int hop = 0; hop < hops(); hop++) {
            peers.addAll(targets(hop));
            peers.addAll(sources(hop));
        }
        return peers;
    }

    private List<Integer> distances(int hop) {
        List<Integer> distances = new ArrayList<>();
        for (int digit = 1; digit < base && digit * strides.get(hop) < count; digit++) {
            distances.add(digit * strides.get(hop));
        }
        return distances;
    }

    private static int hops(int count, int base) {
        int hops = 0;
        for (long reach = 1; reach < count; reach *= base) {
            hops++;
        }
        return hops;
    }
}
