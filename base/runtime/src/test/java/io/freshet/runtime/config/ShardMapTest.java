package io.freshet.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardMapTest {
    private static final List<String> SOURCES =
            IntStream.rangeClosed(1, 30).mapToObj(n -> "s" + n).toList();

    private final ClusterConfig config = ClusterConfig.of(Stream.concat(
                    SOURCES.stream().map(source -> NodeSpec.sourceVoter(source, 1, source, 1)),
                    IntStream.rangeClosed(1, 20).mapToObj(shard -> NodeSpec.store(shard, 1, "a", shard)))
            .toList());

    @Test
    void viewsOverAFewSourcesKeepTogether() {
        assertThat(shardsUsed(config.shardMap(), 3)).isEqualTo(2);
    }

    @Test
    void viewsOverAUnionUseEveryShardAlsoAfterAMove() {
        assertThat(shardsUsed(config.shardMap(), 10)).isEqualTo(20);
        assertThat(shardsUsed(
                        config.shardMap()
                                .copyingTo(List.of(1, 2, 3, 4), 0)
                                .handingOver()
                                .settled(),
                        10))
                .isEqualTo(4);
    }

    @Test
    void aClusterThatBeganAtVersion6PlacesViewsAsThatReleaseDidForGood() {
        ShardMap now = config.shardMap();
        ShardMap earlier =
                new ShardMap(now.version(), now.phase(), now.from(), now.to(), now.sinceMoment(), now.parts(), null);
        assertThat(shardsUsed(earlier, 10)).isEqualTo(2);
        assertThat(shardsUsed(earlier.copyingTo(earlier.to(), 0).handingOver().settled(), 10))
                .isEqualTo(2);
    }

    private static long shardsUsed(ShardMap map, int sources) {
        return IntStream.range(0, 1000)
                .map(view -> map.home(new ShardMap.Key("v" + view, SOURCES.subList(0, sources))))
                .distinct()
                .count();
    }
}
