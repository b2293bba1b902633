package io.freshet.e2e.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.freshet.core.Frontier;
import io.freshet.e2e.TestCluster;
import io.freshet.e2e.live.LiveStream.Item;
import io.freshet.e2e.live.LiveStream.Refusal;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** People who sign on elsewhere get their own rows over HTTP, and nobody else's. */
@Timeout(300)
class TokensTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private static TestIssuer issuer;
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        issuer = new TestIssuer();
        cluster = TestCluster.start(
                List.of("a", "b"),
                Stream.concat(issuer.options("staff").stream(), Stream.of("--set=oidc.role_claim=roles"))
                        .toArray(String[]::new));
        run(
                "CREATE TABLE a.loads (id int PRIMARY KEY, desk int, secret text)",
                "CREATE TABLE b.desks (email text, desk int, PRIMARY KEY (email, desk))",
                "INSERT INTO a.loads VALUES (1, 1, '10'), (2, 2, 'hidden'), (3, NULL, 'hidden'), (4, 4, '40'), (5, 5, '50'), (6, 6, '60')",
                "INSERT INTO b.desks VALUES ('ana@x', 1), ('bo@x', 2), ('cy@x', 4), ('di@x', 5)",
                "CREATE MATERIALIZED VIEW board AS SELECT * FROM a.loads",
                "CREATE VIEW mine AS SELECT * FROM board WHERE desk IN (SELECT desk FROM b.desks WHERE email = freshet.claim('email'))",
                "CREATE VIEW claimed AS SELECT id FROM board WHERE desk = ANY (freshet.claim_values('desks')::int[])",
                "CREATE ROLE staff",
                "CREATE ROLE night",
                "CREATE ROLE other",
                "GRANT staff TO night",
                "GRANT SELECT ON mine, claimed TO staff, other",
                "TABLE mine");
    }

    @AfterAll
    static void stop() {
        cluster.close();
        issuer.close();
    }

    @Test
    void aPlainViewGivesEachPersonTheirRows() throws Exception {
        assertThat(get("/views/mine", bearer(staff("ana@x"))).body())
                .endsWith("\"rows\":[{\"id\":1,\"desk\":1,\"secret\":\"10\"}]}\n");
        assertThat(get("/views/mine?id=2", bearer(staff("ana@x"))).body()).endsWith("\"rows\":[]}\n");
        assertThat(get("/views/mine", LiveStream.passwordOf(cluster)).body()).endsWith("\"rows\":[]}\n");
        assertThat(rows("SELECT id FROM claimed ORDER BY 1", staff("ana@x").claim("desks", List.of(2, 1))))
                .containsExactly("1", "2");
        assertThat(rows(
                        "SELECT freshet.claims()->'org'->>'name', current_user FROM mine",
                        staff("ana@x").claim("org", Map.of("name", "it's"))))
                .containsExactly("it's|staff");
        assertThat(get("/views/board", bearer(staff("ana@x"))).statusCode()).isEqualTo(403);
        assertThat(get("/metrics", bearer(staff("ana@x"))).statusCode()).isEqualTo(403);
    }

    @Test
    void onlyAGoodTokenOfTheIssuerIsLetIn() throws Exception {
        SignedJWT withSecret =
                new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), staff("ana@x").build());
        withSecret.sign(new MACSigner(new byte[32]));
        for (String token : List.of(
                "",
                "a.b.c",
                new PlainJWT(staff("ana@x").build()).serialize(),
                withSecret.serialize(),
                TestIssuer.sign(staff("ana@x"), TestIssuer.newKey("first")),
                TestIssuer.sign(staff("ana@x"), TestIssuer.newKey("unknown")),
                issuer.sign(staff("ana@x").issuer(issuer.url() + "/other")),
                issuer.sign(staff("ana@x").audience("other")),
                issuer.sign(staff("ana@x").expirationTime(null)),
                issuer.sign(
                        staff("ana@x").expirationTime(Date.from(Instant.now().minusSeconds(2)))),
                issuer.sign(staff("ana@x").notBeforeTime(Date.from(Instant.now().plusSeconds(1800)))),
                issuer.sign(staff("ana@x").claim("roles", List.of("freshet", "other", "public", "nobody"))),
                issuer.sign(staff("ana@x").claim("roles", null)))) {
            assertThat(get("/views/mine", "Bearer " + token).statusCode())
                    .as(token)
                    .isEqualTo(401);
        }
    }

    @Test
    void aNewKeyOfTheIssuerIsFetched() {
        issuer.rotate();
        TestCluster.await(
                "both gateways know the new key",
                () -> IntStream.of(1, 2)
                        .allMatch(gateway -> LiveStream.HTTP
                                        .sendAsync(
                                                LiveStream.request(
                                                                cluster, gateway, "/views/mine", bearer(staff("ana@x")))
                                                        .build(),
                                                HttpResponse.BodyHandlers.discarding())
                                        .join()
                                        .statusCode()
                                == 200));
    }

    @Test
    void aStreamEndsWithItsTokenAndANewTokenResumesIt() throws Exception {
        try (LiveStream stream = new LiveStream(Map.of("q", Item.of("TABLE mine")))) {
            stream.connect(cluster, 1, bearer(staff("ana@x"))).next();
            Refusal end;
            JWTClaimsSet.Builder brief =
                    issuer.claims("ana@x", Duration.ofSeconds(4)).claim("roles", "staff");
            try {
                end = stream.connect(cluster, 1, bearer(brief)).end();
            } catch (Refusal late) {
                end = late;
            }
            assertThat(end).hasMessageContaining("28000 the token has expired");
            assertThat(Instant.now().plusSeconds(1))
                    .isAfter(brief.build().getExpirationTime().toInstant());
            stream.connect(cluster, 2, bearer(staff("ana@x"))).next();
            assertThat(stream.rows("q")).containsExactly("1|1|10");
            assertThatThrownBy(() -> stream.connect(cluster, 2, bearer(staff("bo@x"))))
                    .hasMessageStartingWith("410 72000");
        }
    }

    @Test
    void aStreamEndsWhenItsRoleIsNoLongerOneForTokens() throws Exception {
        try (LiveStream stream = new LiveStream(Map.of("q", Item.of("TABLE mine")))) {
            run("GRANT SELECT ON mine TO night");
            stream.connect(cluster, 1, bearer(staff("ana@x").claim("roles", List.of("other", "night"))))
                    .next();
            run("REVOKE staff FROM night");
            assertThat(stream.end()).hasMessageStartingWith("200 28000");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM mine WHERE secret::int > 0",
                "SELECT id FROM mine WHERE 1 / (id - 2) < 5 AND 1 / (id - 3) < 5",
                "SELECT id FROM mine ORDER BY secret::int LIMIT 3",
                "SELECT id FROM mine WHERE id IN (SELECT secret::int / 10 FROM mine)",
                "SELECT id FROM mine m WHERE EXISTS (SELECT FROM mine o WHERE m.secret::int = o.id * 10)",
                "SELECT id FROM mine m WHERE id = 9 OR EXISTS (SELECT FROM mine o WHERE m.secret::int = o.id * 10)",
                "SELECT id FROM mine WHERE id = (SELECT id FROM mine)",
                "SELECT id FROM mine WHERE id = 9 OR id IN (SELECT id FROM mine WHERE lower(freshet.claim('email')) = 'ana@x')"
            })
    void noErrorTellsOfAHiddenRow(String query) throws Exception {
        assertThat(rows(query, staff("ana@x"))).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "SELECT id FROM mine WHERE set_config('freshet.claims', '{}', false) = ''; 400 0A000",
                "SELECT id FROM mine WHERE pg_sleep(1000) = ''; 400 0A000",
                "SELECT id FROM mine WHERE id IN (SELECT desk FROM b.desks); 403 42501",
                "SELECT id FROM mine WHERE EXISTS (SELECT FROM board); 403 42501",
                "SELECT * FROM freshet.views; 400 0A000",
                "DELETE FROM a.loads; 400 42601"
            })
    void aQueryCanDoNoMoreThanItsRoleMayRead(String query, String refusal) {
        assertThatThrownBy(() -> rows(query, staff("ana@x"))).hasMessageStartingWith(refusal);
    }

    @Test
    void aRowThatWasLostIsNotShownLaterByAnErrorOrByAMadeUpFrontier() throws Exception {
        try (LiveStream stream = new LiveStream(Map.of(
                "q",
                Item.of("SELECT id, secret FROM mine WHERE secret::int > 0").by("id")))) {
            stream.connect(cluster, 1, bearer(staff("cy@x"))).next();
            Frontier entitled = Frontier.parse(stream.frontier());
            run(
                    "UPDATE b.desks SET desk = 6 WHERE email = 'cy@x'",
                    "UPDATE a.loads SET secret = 'hidden' WHERE id = 4",
                    "UPDATE a.loads SET secret = '61' WHERE id = 6");
            while (!stream.rows("q").equals(List.of("6|61"))) {
                assertThat(stream.nextChange().toString()).doesNotContain("hidden");
            }
            String madeUp = entitled.join(Frontier.parse(stream.frontier()).restrict(List.of("a")))
                    .toString();
            assertThatThrownBy(() -> stream.from(madeUp)
                            .connect(cluster, 1, bearer(staff("cy@x")))
                            .next())
                    .hasMessageContaining("72000");
        }
    }

    @Test
    void theChangesOfAPlainViewFollowItsEntitlement() throws Exception {
        try (Stream<String> lines = LiveStream.HTTP
                .send(
                        LiveStream.request(cluster, 2, "/views/mine/changes", bearer(staff("di@x")))
                                .build(),
                        HttpResponse.BodyHandlers.ofLines())
                .body()) {
            Iterator<String> changes =
                    lines.filter(line -> line.contains("\"diff\"")).iterator();
            assertThat(changes.next()).contains("[{\"diff\":1,\"row\":{\"id\":5,");
            run("DELETE FROM b.desks WHERE email = 'di@x'");
            assertThat(changes.next()).contains("[{\"diff\":-1,\"row\":{\"id\":5,");
        }
    }

    private static JWTClaimsSet.Builder staff(String email) {
        return issuer.claims(email, HOUR).claim("roles", List.of("staff"));
    }

    private static String bearer(JWTClaimsSet.Builder claims) {
        return "Bearer " + issuer.sign(claims);
    }

    private static List<String> rows(String query, JWTClaimsSet.Builder claims)
            throws IOException, InterruptedException {
        try (LiveStream stream = new LiveStream(Map.of("q", Item.of(query)))) {
            stream.connect(cluster, 1, bearer(claims)).next();
            return stream.rows("q");
        }
    }

    private static HttpResponse<String> get(String path, String authorization)
            throws IOException, InterruptedException {
        return LiveStream.HTTP.send(
                LiveStream.request(cluster, 1, path, authorization).build(), HttpResponse.BodyHandlers.ofString());
    }

    private static void run(String... statements) {
        cluster.psql(statements).succeeded();
    }
}
