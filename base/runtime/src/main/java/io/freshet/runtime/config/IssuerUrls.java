package io.freshet.runtime.config;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

/** The settings that name an OpenID Connect issuer. */
public final class IssuerUrls {
    private static final List<String> LOOPBACK = List.of("127.0.0.1", "localhost", "[::1]");

    private IssuerUrls() {}

    /** Whether nobody on the way could change the keys that come from there. */
    public static boolean isSafe(String url) {
        try {
            URI uri = new URI(url);
            return uri.getHost() != null
                    && ("https".equals(uri.getScheme())
                            || ("http".equals(uri.getScheme()) && LOOPBACK.contains(uri.getHost())));
        } catch (URISyntaxException _) {
            return false;
        }
    }

    /** Throws {@link IllegalArgumentException} unless the settings that an issuer needs are there. */
    static void check(String url, ClusterConfig config) {
        if (!url.isEmpty() && !isSafe(url)) {
            throw new IllegalArgumentException(
                    "setting oidc.issuer must be an https address, or an http one on this machine, not '" + url + "'");
        }
        for (ClusterSetting<String> needed : List.of(ClusterSetting.OIDC_AUDIENCE, ClusterSetting.OIDC_ROLE)) {
            if (!url.isEmpty() && config.get(needed).isEmpty()) {
                throw new IllegalArgumentException("setting oidc.issuer needs " + needed.name() + " too");
            }
        }
    }
}
