package io.freshet.gateway.net;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.netty.util.NetUtil;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a gateway tells each client about where to go if it fails. */
public final class Fallbacks {
    private static final int MOST_OTHERS = 8;

    private Fallbacks() {}

    /**
     * This gateway and then some others, each as {@code host:port/zone}. Those that are least likely to fail with it come first. Among
     * equals each client gets its own order, so that a lost gateway's clients spread over the rest.
     */
    public static String of(ClusterConfig config, NodeSpec self, ToIntFunction<NodeSpec> port, RandomGenerator random) {
        List<NodeSpec> others = new ArrayList<>(config.active(Role.GATEWAY));
        others.removeIf(other -> other.name().equals(self.name()));
        Collections.shuffle(others, random);
        others.sort(Comparator.comparingInt(self::distanceTo).reversed());
        return Stream.concat(Stream.of(self), others.stream().limit(MOST_OTHERS))
                .map(gateway -> NetUtil.toSocketAddressString(gateway.host(), port.applyAsInt(gateway)) + "/"
                        + URLEncoder.encode(gateway.zone(), StandardCharsets.UTF_8))
                .collect(Collectors.joining(","));
    }
}
