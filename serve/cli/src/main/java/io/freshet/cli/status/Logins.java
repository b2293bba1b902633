package io.freshet.cli.status;

import io.freshet.bench.wire.Endpoint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.tls.Tls;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** How the cluster's first user connects. */
public final class Logins {
    private static final String USER_AND_DATABASE = "freshet";

    private Logins() {}

    public static ClusterConfig withNewPassword(ClusterConfig config) {
        byte[] password = new byte[16];
        new SecureRandom().nextBytes(password);
        return config.withSetting(ClusterSetting.PASSWORD.name(), HexFormat.of().formatHex(password));
    }

    /** The gateways by name, in the cluster file's order. */
    public static SequencedMap<String, Endpoint> gateways(ClusterConfig config) {
        SequencedMap<String, Endpoint> gateways = new LinkedHashMap<>();
        String password = config.get(ClusterSetting.PASSWORD);
        for (String name : config.names(Role.GATEWAY)) {
            gateways.put(
                    name,
                    new Endpoint(
                            config.node(name).host(),
                            config.node(name).sqlPort(),
                            USER_AND_DATABASE,
                            USER_AND_DATABASE,
                            password));
        }
        return gateways;
    }

    /** The first gateway's URL, with the password. */
    public static String url(ClusterConfig config) {
        Endpoint first = gateways(config).firstEntry().getValue();
        return "postgresql://" + credentials(first) + "@" + first + "/" + first.database();
    }

    /** The address of the first gateway's console, with the password. */
    public static String consoleUrl(ClusterConfig config) {
        Map.Entry<String, Endpoint> first = gateways(config).firstEntry();
        NodeSpec gateway = config.node(first.getKey());
        String scheme = Tls.isOn(ClusterSetting.CLIENT_TLS, gateway, config) ? "https" : "http";
        return scheme + "://" + credentials(first.getValue()) + "@" + gateway.host() + ":" + gateway.httpPort() + "/";
    }

    private static String credentials(Endpoint endpoint) {
        return endpoint.user() + ":"
                + URLEncoder.encode(endpoint.password(), StandardCharsets.UTF_8).replace("+", "%20");
    }
}
