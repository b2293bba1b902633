package io.freshet.cli.command;

import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.Machine;
import io.freshet.cli.status.Logins;
import io.freshet.runtime.config.ClusterConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that makes a cluster. */
final class LayoutOptions {
    static final String VOTERS =
            "How many voters each replicated group has: 3, or 5 to outlast two failures at once. It can be raised later.";

    @Option(names = "--voters", paramLabel = "N", description = VOTERS)
    @Nullable
    Integer voters;

    @Option(names = "--workers", paramLabel = "N", description = "How many workers. The default suits this machine.")
    @Nullable
    Integer workers;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The first gateway has SQL on P and HTTP on P+1. The other nodes use ports up to P+999.")
    @Nullable
    Integer port;

    @Option(
            names = "--capture-groups",
            paramLabel = "N",
            description = "Spread the followed sources over N groups of capture nodes. It can't be changed later.")
    @Nullable
    Integer captureGroups;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A cluster setting, such as standbys=0.")
    Map<String, String> settings = new LinkedHashMap<>();

    Layout layout(@Nullable List<String> sources) {
        return Layout.suiting(Machine.current(), sources, workers, port)
                .withCaptureGroups(captureGroups)
                .withVoters(voters);
    }

    /** A new cluster's file, with a secret and a password of its own. */
    ClusterConfig newConfig(Layout layout) {
        return withSettings(Machine.current().tune(Logins.withNewPassword(ClusterConfig.of(layout.nodes()))));
    }

    ClusterConfig withSettings(ClusterConfig config) {
        ClusterConfig changed = config;
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            changed = changed.withSetting(setting.getKey(), setting.getValue());
        }
        return changed.checked();
    }
}
