package io.freshet.controller.healing;

import io.freshet.runtime.config.NodeSpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Chooses machines for lost nodes. A node never joins another of its group on a machine, nor more of them in a zone than it had beside it:
 * nothing would move it back, and one later failure would then take both.
 */
final class NewHomes {
    /** A machine needs room for so many times the biggest folder of the group, since a full disk would stop the voters that it has. */
    private static final int ROOM_FACTOR = 3;

    private final List<Offer> offers;
    private final List<NodeSpec> nodes;
    private final Map<String, Long> folderBytes = new HashMap<>();
    private final Map<String, Long> promisedBytes = new HashMap<>();

    NewHomes(List<Offer> offers, List<NodeSpec> nodes) {
        this.offers = offers;
        this.nodes = new ArrayList<>(nodes);
        offers.forEach(offer -> folderBytes.putAll(offer.folderBytes()));
    }

    /** The node at its new address, which counts as taken from now on. */
    Optional<NodeSpec> place(NodeSpec lost) {
        List<NodeSpec> fellows = nodes.stream()
                .filter(node -> node.group().equals(lost.group()) && !node.equals(lost))
                .toList();
        long needed = ROOM_FACTOR
                * fellows.stream()
                        .mapToLong(node -> folderBytes.getOrDefault(node.name(), 0L))
                        .max()
                        .orElse(0);
        Optional<NodeSpec> heir = offers.stream()
                .filter(offer -> offer.takes(lost.role()) && !offer.machine().equals(lost.machine()))
                .filter(offer ->
                        fellows.stream().noneMatch(node -> node.machine().equals(offer.machine())))
                .filter(offer -> countIn(offer.zone(), fellows) <= countIn(lost.zone(), fellows))
                .filter(offer -> offer.freeBytes() - promisedBytes.getOrDefault(offer.machine(), 0L) >= needed)
                .min(Comparator.<Offer>comparingLong(offer -> countIn(offer.zone(), fellows))
                        .thenComparingLong(this::countNodes))
                .map(offer -> lost.at(offer.host(), freePort(offer)).on(offer.machine(), offer.zone()));
        heir.ifPresent(node -> {
            nodes.set(nodes.indexOf(lost), node);
            promisedBytes.merge(node.machine(), needed, Long::sum);
        });
        return heir;
    }

    private static long countIn(String zone, List<NodeSpec> some) {
        return some.stream().filter(node -> node.zone().equals(zone)).count();
    }

    private long countNodes(Offer offer) {
        return nodes.stream()
                .filter(node -> node.machine().equals(offer.machine()))
                .count();
    }

    private int freePort(Offer offer) {
        BitSet taken = new BitSet();
        nodes.stream()
                .filter(node -> node.host().equals(offer.host()))
                .flatMapToInt(node -> IntStream.of(node.port(), node.sqlPort(), node.httpPort()))
                .forEach(taken::set);
        return taken.nextClearBit(offer.firstPort());
    }
}
