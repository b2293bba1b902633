package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;

/** An OpenID Connect issuer on loopback, whose tokens name a branch. */
final class Issuer implements AutoCloseable {
    static final String ROLE = "audit_dispatcher";

    private static final String AUDIENCE = "boards";

    private final ECKey key = newKey();
    private final ECKey strangersKey = newKey();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String url = "http://127.0.0.1:" + server.getAddress().getPort();

    Issuer() throws IOException {
        serve("/.well-known/openid-configuration", "{\"issuer\": \"%s\", \"jwks_uri\": \"%1$s/keys\"}".formatted(url));
        serve("/keys", new JWKSet(key).toString(true));
        server.start();
    }

    List<String> upOptions() {
        return List.of("--set=oidc.issuer=" + url, "--set=oidc.audience=" + AUDIENCE, "--set=oidc.role=" + ROLE);
    }

    /** The value of the header {@code Authorization}. A forged one is signed with another key of the same name. */
    String bearer(int branch, Instant end, boolean isForged) {
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
                new JWTClaimsSet.Builder()
                        .issuer(url)
                        .audience(AUDIENCE)
                        .claim("exp", end.getEpochSecond())
                        .claim("branch", branch)
                        .build());
        try {
            token.sign(new ECDSASigner(isForged ? strangersKey : key));
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
        return "Bearer " + token.serialize();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serve(String path, String json) {
        server.createContext(path, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add("Content-Type", "application/json");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(json.getBytes(UTF_8));
            }
        });
    }

    private static ECKey newKey() {
        try {
            return new ECKeyGenerator(Curve.P_256).keyID("only").generate();
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
    }
}
