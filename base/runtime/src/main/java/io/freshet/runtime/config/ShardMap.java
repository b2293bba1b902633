package io.freshet.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.codec.Tag;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which shard of the view store has each view. Shards draw lots for a view's sources, and the winners draw again for its name. So a group of
 * views is on few shards, and when a shard joins or leaves, few views move. A view that is made again over the same sources
 * meets its predecessor's tombstone, and no other could mistake that one's frontiers for its own.
 *
 * @param version rises with each change of the map
 * @param from the shards that views are moving from; the same as {@code to} once the map is settled
 * @param sinceMoment while copying, runs that start after this moment publish to both homes of a view
 * @param parts the views over one set of sources are on one shard in this many, and on at least two; null for on all
 * @param mostGathered views over more sources than this are on all shards, whatever {@code parts} says; null for no such views
 */
public record ShardMap(
        long version,
        Phase phase,
        List<Integer> from,
        List<Integer> to,
        long sinceMoment,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer parts,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer mostGathered) {
    private static final int SOURCES_A_PART = 3;

    /** All that decides where a view is kept. */
    public record Key(String name, List<String> sources) {}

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
        return new ShardMap(0, Phase.SETTLED, shards, shards, 0, null, null);
    }

    /**
     * The map for a new cluster whose sources are so many that views should keep together by them, or else null. Views over
     * unions of many sources have few sets of them, and would leave most shards idle.
     */
    static @Nullable ShardMap gathering(List<NodeSpec> nodes) {
        int parts = (int) nodes.stream()
                        .map(NodeSpec::source)
                        .filter(Objects::nonNull)
                        .distinct()
                        .count()
                / SOURCES_A_PART;
        return parts < 2
                ? null
                : new ShardMap(0, Phase.SETTLED, shardsOf(nodes), shardsOf(nodes), 0, parts, SOURCES_A_PART);
    }

    /** The shards that these nodes make up, in order. */
    public static List<Integer> shardsOf(List<NodeSpec> nodes) {
        return nodes.stream()
                .filter(node -> node.role() == Role.STORE)
                .map(NodeSpec::shard)
                .distinct()
                .sorted()
                .toList();
    }

    /** Starts a move to these shards, in place of any that is still copying. Moving to the old homes calls it off. */
    public ShardMap copyingTo(List<Integer> shards, long lastMoment) {
        Check.that(phase != Phase.HANDING_OVER, "a handover can't be called off");
        return new ShardMap(
                version + 1,
                shards.equals(from) ? Phase.SETTLED : Phase.COPYING,
                from,
                shards,
                lastMoment,
                parts,
                mostGathered);
    }

    public ShardMap handingOver() {
        return new ShardMap(version + 1, Phase.HANDING_OVER, from, to, sinceMoment, parts, mostGathered);
    }

    public ShardMap settled() {
        return new ShardMap(version + 1, Phase.SETTLED, to, to, sinceMoment, parts, mostGathered);
    }

    /** The shard that readers ask for the view. */
    public int home(Key view) {
        return phase == Phase.COPYING ? oldHome(view) : newHome(view);
    }

    public int oldHome(Key view) {
        return draw(view, from);
    }

    public int newHome(Key view) {
        return draw(view, to);
    }

    public boolean isMoving(Key view) {
        return phase != Phase.SETTLED && oldHome(view) != newHome(view);
    }

    /** Whether the shard keeps the view, to serve it now or soon. */
    public boolean isKeptBy(int shard, Key view) {
        return keepers(view).contains(shard);
    }

    public List<Integer> keepers(Key view) {
        return phase == Phase.COPYING ? List.of(oldHome(view), newHome(view)) : List.of(newHome(view));
    }

    /** Every shard that has or is getting views, in order. */
    public List<Integer> shards() {
        return Stream.concat(from.stream(), to.stream()).distinct().sorted().toList();
    }

    private List<Integer> shardsFor(List<String> sources, List<Integer> all) {
        if (parts == null || (mostGathered != null && sources.size() > mostGathered)) {
            return all;
        }
        long lot = sources.hashCode();
        long[] draws = new long[all.size()];
        Arrays.setAll(draws, place -> Hashing.combine(lot, all.get(place)));
        long[] sorted = draws.clone();
        Arrays.sort(sorted);
        long last = sorted[Math.min(all.size(), Math.max(2, Math.ceilDiv(all.size(), parts))) - 1];
        List<Integer> winners = new ArrayList<>();
        for (int place = 0; place < draws.length; place++) {
            if (draws[place] <= last) {
                winners.add(all.get(place));
            }
        }
        return winners;
    }

    private int draw(Key view, List<Integer> all) {
        List<Integer> shards = shardsFor(view.sources(), all);
        long name = Hashing.hash(view.name().getBytes(StandardCharsets.UTF_8));
        int winner = shards.getFirst();
        for (int shard : shards) {
            winner = Hashing.combine(name, shard) > Hashing.combine(name, winner) ? shard : winner;
        }
        return winner;
    }
}
