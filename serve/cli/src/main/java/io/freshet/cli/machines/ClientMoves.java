package io.freshet.cli.machines;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Plans the rounds in which clients leave gateways. A gateway that has just started runs cold code, and falls seconds
 * behind if it is given a full load at once. So a round at most doubles the clients of those that take them in.
 */
final class ClientMoves {
    /** What any gateway can take in one round. */
    private static final int SMALLEST_ROUND = 500;

    /** What a warm gateway is given in one round. */
    private static final int BIGGEST_ROUND = 2000;

    /** Not worth moving. */
    private static final int FEW_CLIENTS = 10;

    private ClientMoves() {}

    /** The gateways with a quarter more than their share of the clients. */
    static List<String> crowded(Map<String, Integer> clients) {
        int even = evenShare(clients);
        return clients.keySet().stream()
                .filter(gateway -> clients.getOrDefault(gateway, 0) > even + even / 4 + FEW_CLIENTS)
                .toList();
    }

    static int evenShare(Map<String, Integer> clients) {
        return (int) Math.ceil(
                clients.values().stream().mapToInt(Integer::intValue).average().orElse(0));
    }

    /** How many clients each of the givers keeps after the next round, on its way to keeping {@code goal}. */
    static Map<String, Integer> nextRound(Map<String, Integer> clients, List<String> givers, int goal) {
        // Clients choose where they go, and may all go to the coldest.
        int coldest = clients.entrySet().stream()
                .filter(gateway -> !givers.contains(gateway.getKey()))
                .mapToInt(Map.Entry::getValue)
                .min()
                .orElse(Integer.MAX_VALUE);
        int each = coldest == Integer.MAX_VALUE
                ? coldest
                : Math.ceilDiv(Math.clamp(coldest, SMALLEST_ROUND, BIGGEST_ROUND), givers.size());
        Map<String, Integer> kept = new TreeMap<>();
        givers.forEach(gateway -> kept.put(gateway, Math.max(goal, clients.getOrDefault(gateway, 0) - each)));
        return kept;
    }
}
