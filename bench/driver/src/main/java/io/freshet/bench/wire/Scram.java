package io.freshet.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The client's side of one SCRAM-SHA-256 login (RFC 7677), without channel binding. */
final class Scram {
    static final String MECHANISM = "SCRAM-SHA-256";

    private record Salting(String password, String salt, int iterations) {}

    /** Salting takes milliseconds by design, and every connection of one user has the same salt. */
    private static final Map<Salting, byte[]> SALTED = new ConcurrentHashMap<>();

    private final String password;
    private final String firstBare = "n=,r=" + UUID.randomUUID();

    Scram(String password) {
        this.password = password;
    }

    String firstMessage() {
        return "n,," + firstBare;
    }

    /** The answer to the server's {@code r=nonce,s=salt,i=iterations}. */
    String finalMessage(String challenge) throws GeneralSecurityException {
        String[] fields = challenge.split(",", -1);
        Salting salting = new Salting(password, fields[1].substring(2), Integer.parseInt(fields[2].substring(2)));
        byte[] salted = SALTED.get(salting);
        if (salted == null) {
            PBEKeySpec spec = new PBEKeySpec(
                    password.toCharArray(), Base64.getDecoder().decode(salting.salt()), salting.iterations(), 256);
            salted = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(spec)
                    .getEncoded();
            SALTED.put(salting, salted);
        }
        String withoutProof = "c=biws," + fields[0];
        byte[] proof = hmac(salted, "Client Key");
        byte[] storedKey = MessageDigest.getInstance("SHA-256").digest(proof);
        byte[] signature = hmac(storedKey, firstBare + "," + challenge + "," + withoutProof);
        for (int i = 0; i < proof.length; i++) {
            proof[i] ^= signature[i];
        }
        return withoutProof + ",p=" + Base64.getEncoder().encodeToString(proof);
    }

    private static byte[] hmac(byte[] key, String text) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, "HmacSHA256"));
        return mac.doFinal(text.getBytes(UTF_8));
    }
}
