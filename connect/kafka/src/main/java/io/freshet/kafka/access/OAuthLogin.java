package io.freshet.kafka.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerToken;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerTokenCallback;

/**
 * Gets tokens by the grant of client credentials (RFC 6749, 4.4), and Kafka's client asks again before each runs out. Its own handler
 * takes URLs only from a system property, and only tokens that are JWTs.
 */
public final class OAuthLogin implements AuthenticateCallbackHandler {
    /** For an issuer that doesn't say. */
    private static final long USUAL_SECONDS = 300;

    private record Token(String value, String principalName, Long startTimeMs, long lifetimeMs)
            implements OAuthBearerToken {
        @Override
        public Set<String> scope() {
            return Set.of();
        }

        @Override
        public String toString() {
            return "a token of " + principalName;
        }
    }

    private final Map<String, String> options = new HashMap<>();

    @Override
    public void configure(Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {
        entries.getFirst().getOptions().forEach((name, value) -> options.put(name, String.valueOf(value)));
    }

    @Override
    public void handle(Callback[] callbacks) throws UnsupportedCallbackException {
        for (Callback callback : callbacks) {
            if (!(callback instanceof OAuthBearerTokenCallback wanted)) {
                throw new UnsupportedCallbackException(callback);
            }
            try {
                wanted.token(fetch());
            } catch (IOException e) {
                wanted.error("no_token", "no OAuth token could be had: " + e.getMessage(), null);
            }
        }
    }

    @Override
    public void close() {}

    private Token fetch() throws IOException {
        String user = options.getOrDefault(BrokerAccess.USER, "");
        String scope = options.get(BrokerAccess.SCOPE);
        try (WebService issuer = new WebService(
                options.getOrDefault(BrokerAccess.TOKEN_URL, ""),
                options.get(BrokerAccess.TOKEN_ROOTS),
                URLEncoder.encode(user, UTF_8),
                URLEncoder.encode(options.getOrDefault(BrokerAccess.PASSWORD, ""), UTF_8))) {
            long now = System.currentTimeMillis();
            WebService.Answer answer = issuer.post("grant_type=client_credentials"
                    + (scope == null ? "" : "&scope=" + URLEncoder.encode(scope, UTF_8)));
            JsonNode token = answer.body().path("access_token");
            if (answer.status() != 200 || !token.isTextual()) {
                throw new IOException(("the issuer answered " + answer.status() + " "
                                + answer.body().path("error").asText())
                        .strip());
            }
            return new Token(
                    token.textValue(),
                    user,
                    now,
                    now + 1000 * answer.body().path("expires_in").asLong(USUAL_SECONDS));
        }
    }
}
