package io.freshet.runtime.config;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.codec.Tag;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which shard of the view store has each view. Shards draw lots for a view's name, so when one joins or leaves, only
 * its own views move. A view that is made again has the same name, and so meets its predecessor's tombstone.
 *
 * @param version rises with each change of the map
 * @param from the shards that views are moving from; the same as {@code to} once the map is settled
 * @param sinceMoment while copying, runs that start after this moment publish to both homes of a view
 */
public record ShardMap(long version, Phase phase, List<Integer> from, List<Integer> to, long sinceMoment) {
    /** The stages of a move, in order. */
    public enum Phase {
        /** The old homes serve. The new ones are filled beside them, and show nothing. */
        @Tag(1)
        COPYING,
        /** The old homes stop serving, and tell the new ones how far they had got. */
        @Tag(2)
        HANDING_OVER,
        @Tag(3)
        SETTLED
    }

    public ShardMap {
        from = List.copyOf(from);
        to = List.copyOf(to);
    }

    /** The map that a cluster begins with. */
    static ShardMap founding(List<NodeSpec> nodes) {
        List<Integer> shards =
                shardsOf(nodes.stream().filter(node -> node.joined() == 0).toList());
        return new ShardMap(0, Phase.SETTLED, shards, shards, 0);
    }

    /** The shards that these nodes make up, in order. */
    public static List<Integer> shardsOf(List<NodeSpec> nodes) {
        return nodes.stream()
                .map(NodeSpec::shard)
                .filter(shard -> shard > 0)
                .distinct()
                .sorted()
                .toList();
    }

    /** Starts a move to these shards, in place of any that is still copying. Moving to the old homes calls it off. */
    public ShardMap copyingTo(List<Integer> shards, long lastMoment) {
        Check.that(phase != Phase.HANDING_OVER, "a handover can't be called off");
        return new ShardMap(version + 1, shards.equals(from) ? Phase.SETTLED : Phase.COPYING, from, shards, lastMoment);
    }

    public ShardMap handingOver() {
        return new ShardMap(version + 1, Phase.HANDING_OVER, from, to, sinceMoment);
    }

    public ShardMap settled() {
        return new ShardMap(version + 1, Phase.SETTLED, to, to, sinceMoment);
    }

    /** The shard that readers ask for the view. */
    public int home(String view) {
        return phase == Phase.COPYING ? oldHome(view) : newHome(view);
    }

    public int oldHome(String view) {
        return draw(view, from);
    }

    public int newHome(String view) {
        return draw(view, to);
    }

    public boolean isMoving(String view) {
        return phase != Phase.SETTLED && oldHome(view) != newHome(view);
    }

    /** Whether the shard keeps the view, to serve it now or soon. */
    public boolean isKeptBy(int shard, String view) {
        return shard == home(view) || shard == newHome(view);
    }

    /** Every shard that has or is getting views, in order. */
    public List<Integer> shards() {
        return Stream.concat(from.stream(), to.stream()).distinct().sorted().toList();
    }

    private static int draw(String view, List<Integer> shards) {
        long name = Hashing.hash(view.getBytes(StandardCharsets.UTF_8));
        int winner = shards.getFirst();
        for (int shard : shards) {
            winner = Hashing.combine(name, shard) > Hashing.combine(name, winner) ? shard : winner;
        }
        return winner;
    }
}
