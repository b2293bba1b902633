package io.freshet.gateway.auth;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.IssuerUrls;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An OpenID Connect issuer, whose keys check bearer tokens. Any thread may use it, and may have to wait for the issuer. */
final class Issuer {
    private static final Logger LOG = LoggerFactory.getLogger(Issuer.class);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MILLIS = 2000;
    private static final int MOST_BYTES = 1 << 20;

    /** However many tokens name keys that it doesn't have, or however it fails, the issuer is asked at most this often. */
    private static final Duration LEAST_GAP = Duration.ofSeconds(5);

    /** Its keys go on being used for so long while it can't be reached. */
    private static final Duration OUTAGE = Duration.ofHours(1);

    /** Only those of public keys: with a shared secret, whoever could check a token could also make one. */
    private static final Set<JWSAlgorithm> ALGORITHMS = Stream.concat(
                    JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
            .collect(Collectors.toUnmodifiableSet());

    /** A token that was found good. */
    record Token(Claims claims, Instant expiry) {}

    private final String url;
    private final String audience;
    private final ResourceRetriever retriever =
            new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MOST_BYTES);
    private @Nullable DefaultJWTProcessor<SecurityContext> processor;
    private Instant nextTry = Instant.MIN;

    Issuer(String url, String audience) {
        this.url = url;
        this.audience = audience;
    }

    /** @throws SqlException 28000 if it is not good, and 57P03 if the issuer's keys can't be had */
    Token check(String token) {
        try {
            SignedJWT signed = SignedJWT.parse(token);
            JWTClaimsSet checked = processor().process(signed, null);
            return new Token(
                    new Claims(JSON.readTree(signed.getPayload().toString())),
                    Check.notNull(checked.getExpirationTime(), "a required claim")
                            .toInstant());
        } catch (RateLimitReachedException _) {
            throw Tokens.refusal("the issuer has no such key, or has only just been asked for its keys");
        } catch (KeySourceException e) {
            throw unreachable(e);
        } catch (ParseException | IOException _) {
            throw Tokens.refusal("it is not a signed JWT");
        } catch (BadJOSEException | JOSEException e) {
            throw Tokens.refusal(String.valueOf(e.getMessage()));
        }
    }

    private synchronized DefaultJWTProcessor<SecurityContext> processor() {
        if (processor != null) {
            return processor;
        }
        if (Instant.now().isBefore(nextTry)) {
            throw unreachable(null);
        }
        URL keys;
        try {
            keys = discoverKeys();
        } catch (IOException | IllegalArgumentException e) {
            nextTry = Instant.now().plus(LEAST_GAP);
            throw unreachable(e);
        }
        DefaultJWTProcessor<SecurityContext> made = new DefaultJWTProcessor<>();
        made.setJWSTypeVerifier(
                new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
        made.setJWSKeySelector(new JWSVerificationKeySelector<>(
                ALGORITHMS,
                JWKSourceBuilder.create(keys, retriever)
                        .rateLimited(LEAST_GAP.toMillis())
                        .outageTolerant(OUTAGE.toMillis())
                        .build()));
        made.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                audience,
                new JWTClaimsSet.Builder().issuer(url).build(),
                new HashSet<>(List.of(JWTClaimNames.EXPIRATION_TIME))));
        processor = made;
        return made;
    }

    private URL discoverKeys() throws IOException {
        URL address = URI.create(url.replaceFirst("/$", "") + "/.well-known/openid-configuration")
                .toURL();
        JsonNode description = JSON.readTree(retriever.retrieveResource(address).getContent());
        String keys = description.path("jwks_uri").asText();
        if (!url.equals(description.path("issuer").asText())) {
            throw new IOException("it calls itself " + description.path("issuer"));
        }
        if (!IssuerUrls.isSafe(keys)) {
            throw new IOException("its jwks_uri is not an https address");
        }
        return URI.create(keys).toURL();
    }

    private SqlException unreachable(@Nullable Exception cause) {
        if (cause != null) {
            LOG.warn("Can't get the keys of the issuer {}: {}", url, cause.toString());
        }
        return new SqlException(
                SqlState.CANNOT_CONNECT_NOW, "the keys of the token's issuer can't be had: the gateway's log says why");
    }
}
