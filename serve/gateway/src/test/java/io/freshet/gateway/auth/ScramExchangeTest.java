package io.freshet.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.access.ScramVerifier;
import io.freshet.core.SqlException;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exchange of RFC 7677, section 3, and departures from it. */
class ScramExchangeTest {
    private static final byte[] SALT = Base64.getDecoder().decode("W22ZaJ0SNY7soEsUEjb6gQ==");
    private static final String PLAIN = "SCRAM-SHA-256";
    private static final String CLIENT_FIRST = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
    private static final String SERVER_NONCE = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    private static final String NONCE = "r=rOprNGfwEbeRWgbNEkqO" + SERVER_NONCE;
    private static final String CLIENT_FINAL = "c=biws," + NONCE + ",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    private static ScramExchange exchange(String password) {
        return new ScramExchange(ScramVerifier.of(password, SALT), null, PLAIN, CLIENT_FIRST, SERVER_NONCE);
    }

    @Test
    void answersAsTheStandardSays() {
        ScramExchange exchange = exchange("pencil");
        assertThat(exchange.challenge()).isEqualTo(NONCE + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
        assertThat(exchange.finish(CLIENT_FINAL)).contains("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    @Test
    void refusesTheProofOfAnotherPassword() {
        assertThat(exchange("crayon").finish(CLIENT_FINAL)).isEmpty();
    }

    @Test
    void refusesAProofFromAnotherExchange() {
        ScramExchange later = new ScramExchange(ScramVerifier.of("pencil", SALT), null, PLAIN, CLIENT_FIRST, "other");
        assertThatThrownBy(() -> later.finish(CLIENT_FINAL)).hasMessageContaining("nonce");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "c=biws", "c=eSws," + NONCE + ",p=AA==", "c=biws," + NONCE, "c=biws," + NONCE + ",p=!"})
    void refusesMalformedMessages(String clientFinal) {
        assertThatThrownBy(() -> exchange("pencil").finish(clientFinal)).isInstanceOf(SqlException.class);
    }

    @Test
    void noticesThatTheOfferOfChannelBindingWasRemoved() {
        ScramVerifier verifier = ScramVerifier.of("pencil", SALT);
        assertThatThrownBy(() -> new ScramExchange(verifier, new byte[32], PLAIN, "y,,n=,r=a", SERVER_NONCE))
                .hasMessageContaining("channel binding");
    }

    @Test
    void anUnknownUserGetsTheSameSaltEachTime() {
        Users users = new Users("secret", "cluster");
        String first = users.startExchange(users.account(Catalog.empty(List.of()), "nobody"), null, PLAIN, CLIENT_FIRST)
                .challenge();
        String second = users.startExchange(
                        users.account(Catalog.empty(List.of()), "nobody"), null, PLAIN, CLIENT_FIRST)
                .challenge();
        assertThat(first).isNotEqualTo(second).endsWith(second.substring(second.indexOf(",s=")));
    }
}
