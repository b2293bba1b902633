package io.freshet.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.gateway.async.Job;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The users who may log in. Any thread may call it. */
public final class Users {
    /** The user that every cluster starts with, who may do anything. */
    public static final String FIRST_USER = "freshet";

    private static final int NONCE_BYTES = 18;
    private static final int MAX_REMEMBERED = 10_000;

    private final SecureRandom random = new SecureRandom();
    private final byte[] secret;
    private final ScramVerifier firstUser;

    /** Keyed hashes of the passwords that have passed, so that HTTP doesn't derive a key for every request. */
    private final Set<String> remembered = ConcurrentHashMap.newKeySet();

    /**
     * Derives the first user's verifier.
     *
     * @param password the first user's; if it is empty, that user can't log in
     * @param clusterSecret makes the salts, which are then the same on every gateway, so clients can cache their keys
     */
    public Users(String password, String clusterSecret) {
        this.secret = clusterSecret.getBytes(UTF_8);
        this.firstUser = password.isEmpty() ? decoy(FIRST_USER) : ScramVerifier.of(password, salt(FIRST_USER));
    }

    /** Answers a client's first SCRAM message. */
    public ScramExchange startExchange(String user, String clientFirst) {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        return new ScramExchange(
                verifier(user), clientFirst, Base64.getEncoder().encodeToString(nonce));
    }

    /** Checks a password that was sent as it is. */
    public CompletableFuture<Boolean> check(Job job, String user, String password) {
        ScramVerifier verifier = verifier(user);
        String mark = HexFormat.of().formatHex(ScramVerifier.hmac(verifier.serverKey(), password));
        if (remembered.contains(mark)) {
            return CompletableFuture.completedFuture(true);
        }
        return job.offload(() -> {
            boolean right = !password.isEmpty() && verifier.matches(password);
            if (remembered.size() >= MAX_REMEMBERED) {
                remembered.clear();
            }
            if (right) {
                remembered.add(mark);
            }
            return right;
        });
    }

    private ScramVerifier verifier(String user) {
        return user.equals(FIRST_USER) ? firstUser : decoy(user);
    }

    /** Looks like a real user's verifier, and matches no password. */
    private ScramVerifier decoy(String user) {
        byte[] key = ScramVerifier.hmac(secret, "key of " + user);
        return new ScramVerifier(ScramVerifier.ITERATIONS, salt(user), key, key);
    }

    private byte[] salt(String user) {
        return Arrays.copyOf(ScramVerifier.hmac(secret, "salt of " + user), ScramVerifier.SALT_BYTES);
    }
}
