package io.freshet.postgres.server;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The parameters of libpq's that are kept with a server. The driver has others, which load classes or write files. */
enum UrlParameter {
    CHANNEL_BINDING("channelBinding", "disable|prefer|require"),
    CONNECT_TIMEOUT("connectTimeout", "-?[0-9]{1,6}"),
    GSSENCMODE("gssEncMode", "disable|prefer|require"),
    OPTIONS(null, null),
    REQUIRE_AUTH("requireAuth", null),
    SSL_MAX_PROTOCOL_VERSION(null, "TLSv1.2|TLSv1.3"),
    SSL_MIN_PROTOCOL_VERSION(null, "TLSv1|TLSv1.1|TLSv1.2|TLSv1.3"),
    SSLCERT(null, null),
    SSLCERTMODE(null, "disable|allow"),
    SSLCRL(null, null),
    SSLCRLDIR(null, null),
    SSLKEY(null, null),
    SSLMODE(null, "disable|allow|prefer|require|verify-ca|verify-full"),
    SSLNEGOTIATION("sslNegotiation", "postgres|direct"),
    /** Sealed, like the role's password. */
    SSLPASSWORD(null, null),
    SSLROOTCERT(null, null);

    /** An application's URL may have these, but Freshet decides them for its own sessions. None makes a login safer. */
    static final Set<String> OVERRULED = Set.of(
            "application_name",
            "client_encoding",
            "fallback_application_name",
            "gssdelegation",
            "keepalives",
            "keepalives_count",
            "keepalives_idle",
            "keepalives_interval",
            "load_balance_hosts",
            "max_protocol_version",
            "min_protocol_version",
            "replication",
            "sslcompression",
            "sslsni",
            "target_session_attrs",
            "tcp_user_timeout");

    /** The rest of libpq's. */
    static final Set<String> UNSUPPORTED = Set.of(
            "gsslib",
            "hostaddr",
            "krbsrvname",
            "oauth_client_id",
            "oauth_client_secret",
            "oauth_issuer",
            "oauth_scope",
            "passfile",
            "requirepeer",
            "scram_client_key",
            "scram_server_key",
            "service",
            "sslkeylogfile");

    private final @Nullable String property;
    private final @Nullable String values;

    UrlParameter(@Nullable String property, @Nullable String values) {
        this.property = property;
        this.values = values;
    }

    static Optional<UrlParameter> named(String key) {
        return Arrays.stream(values()).filter(each -> each.key().equals(key)).findFirst();
    }

    /** Its name in a URL. */
    String key() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Its name among the driver's properties. */
    String property() {
        return property == null ? key() : property;
    }

    /** What is wrong with this value, if anything. */
    @Nullable
    String objectionTo(String value) {
        if (values == null || value.matches(values)) {
            return null;
        }
        return key() + " must be " + (this == CONNECT_TIMEOUT ? "in seconds" : "one of " + values.replace("|", ", "));
    }
}
