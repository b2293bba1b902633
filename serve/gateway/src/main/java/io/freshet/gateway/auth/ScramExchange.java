package io.freshet.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.access.ScramVerifier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 exchange, from the client's first message on. */
public final class ScramExchange {
    private static final String PLAIN = "SCRAM-SHA-256";
    private static final String BOUND = PLAIN + "-PLUS";
    private static final String BINDING_HEADER = "p=tls-server-end-point,,";

    private final ScramVerifier verifier;
    private final String expectedBinding;
    private final String clientFirstBare;
    private final String nonce;
    private final String serverFirst;

    /**
     * Starts an exchange.
     *
     * @param binding the connection's channel binding, if it has one
     * @param serverNonce printable, without commas, and never used before
     */
    public ScramExchange(
            ScramVerifier verifier,
            byte @Nullable [] binding,
            String mechanism,
            String clientFirst,
            String serverNonce) {
        if (!mechanisms(binding != null).contains(mechanism)) {
            throw malformed("the client chose a mechanism that was not offered");
        }
        // "y" says that the client could bind but saw no offer. If one was made, somebody has removed it.
        boolean bound = mechanism.equals(BOUND);
        String header = (bound ? List.of(BINDING_HEADER) : binding != null ? List.of("n,,") : List.of("n,,", "y,,"))
                .stream()
                        .filter(clientFirst::startsWith)
                        .findFirst()
                        .orElseThrow(() -> malformed("the channel binding does not fit the connection"));
        byte[] data = bound && binding != null ? binding : new byte[0];
        this.verifier = verifier;
        expectedBinding = base64(ByteBuffer.allocate(header.length() + data.length)
                .put(header.getBytes(UTF_8))
                .put(data)
                .array());
        // The user name inside is ignored, as PostgreSQL ignores it.
        clientFirstBare = clientFirst.substring(header.length());
        List<String> attributes = attributes(clientFirstBare);
        attribute(attributes, 0, 'n');
        nonce = attribute(attributes, 1, 'r') + serverNonce;
        serverFirst = "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();
    }

    /** What to offer a client, the best first. */
    public static List<String> mechanisms(boolean canBind) {
        return canBind ? List.of(BOUND, PLAIN) : List.of(PLAIN);
    }

    /** The answer to the client's first message. */
    public String challenge() {
        return serverFirst;
    }

    /** Returns the server's last message, or nothing if the client doesn't know the password. */
    public Optional<String> finish(String clientFinal) {
        List<String> attributes = attributes(clientFinal);
        if (!attribute(attributes, 0, 'c').equals(expectedBinding)) {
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
