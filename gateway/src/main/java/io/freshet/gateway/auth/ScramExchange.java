package io.freshet.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.access.ScramVerifier;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/** The server's side of one SCRAM-SHA-256 exchange, from the client's first message on. */
public final class ScramExchange {
    public static final String MECHANISM = "SCRAM-SHA-256";

    private final ScramVerifier verifier;
    private final String header;
    private final String clientFirstBare;
    private final String nonce;
    private final String serverFirst;

    /**
     * Starts an exchange.
     *
     * @param serverNonce printable, without commas, and never used before
     */
    public ScramExchange(ScramVerifier verifier, String clientFirst, String serverNonce) {
        // "n" and "y" both mean no channel binding. The user name inside is ignored, as PostgreSQL ignores it.
        if (!clientFirst.startsWith("n,,") && !clientFirst.startsWith("y,,")) {
            throw malformed("channel binding and authorization identities are not supported");
        }
        this.verifier = verifier;
        header = clientFirst.substring(0, 3);
        clientFirstBare = clientFirst.substring(3);
        List<String> attributes = attributes(clientFirstBare);
        attribute(attributes, 0, 'n');
        nonce = attribute(attributes, 1, 'r') + serverNonce;
        serverFirst = "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();
    }

    /** The answer to the client's first message. */
    public String challenge() {
        return serverFirst;
    }

    /** Returns the server's last message, or nothing if the client doesn't know the password. */
    public Optional<String> finish(String clientFinal) {
        List<String> attributes = attributes(clientFinal);
        if (!attribute(attributes, 0, 'c').equals(base64(header.getBytes(UTF_8)))) {
            throw malformed("the channel binding changed");
        }
        if (!attribute(attributes, 1, 'r').equals(nonce)) {
            throw malformed("the nonce does not match");
        }
        byte[] proof = proof(attribute(attributes, attributes.size() - 1, 'p'));
        String signed =
                clientFirstBare + "," + serverFirst + "," + clientFinal.substring(0, clientFinal.lastIndexOf(','));
        byte[] clientKey = ScramVerifier.hmac(verifier.storedKey(), signed);
        if (proof.length != clientKey.length) {
            throw malformed("the proof has the wrong length");
        }
        for (int i = 0; i < clientKey.length; i++) {
            clientKey[i] ^= proof[i];
        }
        if (!MessageDigest.isEqual(ScramVerifier.sha256(clientKey), verifier.storedKey())) {
            return Optional.empty();
        }
        return Optional.of("v=" + base64(ScramVerifier.hmac(verifier.serverKey(), signed)));
    }

    private static List<String> attributes(String message) {
        return List.of(message.split(",", -1));
    }

    private static String attribute(List<String> attributes, int index, char name) {
        if (index >= attributes.size() || !attributes.get(index).startsWith(name + "=")) {
            throw malformed("attribute \"" + name + "\" is missing");
        }
        return attributes.get(index).substring(2);
    }

    private static byte[] proof(String text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw malformed("the proof is not base64");
        }
    }

    private static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static SqlException malformed(String why) {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message: " + why);
    }
}
