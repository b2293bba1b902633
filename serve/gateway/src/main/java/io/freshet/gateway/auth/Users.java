package io.freshet.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.catalog.access.ScramVerifier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks who is logging in. Any thread may call it. */
public final class Users {
    private static final Logger LOG = LoggerFactory.getLogger(Users.class);
    private static final int NONCE_BYTES = 18;
    private static final int MAX_REMEMBERED = 100_000;
    private static final long NO_ROLE = -1;

    private final SecureRandom random = new SecureRandom();
    private final AtomicLong lastLoggedSecond = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong unloggedFailures = new AtomicLong();
    private final byte[] secret;
    private final Account firstUser;

    /** Keyed hashes of the passwords that have passed, so that HTTP doesn't derive a key for every request. */
    private final Set<String> remembered = ConcurrentHashMap.newKeySet();

    /** Who a client is, if it knows the verifier's password. */
    public record Account(User user, ScramVerifier verifier) {}

    /**
     * Derives the first user's verifier.
     *
     * @param password the first user's; if it is empty, that user can't log in
     * @param clusterSecret makes the salts, which are then the same on every gateway, so clients can cache their keys
     */
    public Users(String password, String clusterSecret) {
        String name = Roles.FIRST_USER.name();
        this.secret = clusterSecret.getBytes(UTF_8);
        this.firstUser = password.isEmpty()
                ? decoy(name)
                : new Account(new User(Roles.FIRST_USER.id(), name), ScramVerifier.of(password, salt(name)));
    }

    /**
     * The account of this name, which another gateway may only just have made. Until the controller has been heard
     * from, only the first user has one, since no change to the catalog affects that. Other names get 57P03.
     */
    public CompletableFuture<Account> find(Cluster cluster, Job job, String name) {
        return cluster.awaitFirstCatalog(job).thenCompose(_ -> {
            if (!name.equals(Roles.FIRST_USER.name())) {
                requireConfirmedCatalog(cluster);
            }
            Account known = account(cluster.catalog(), name);
            return known.user.role() != NO_ROLE
                    ? CompletableFuture.completedFuture(known)
                    : cluster.catchUp(job).thenApply(catalog -> account(catalog, name));
        });
    }

    static void requireConfirmedCatalog(Cluster cluster) {
        if (!cluster.controller().isCatalogConfirmed()) {
            throw new SqlException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "this gateway has not reached the controller since it started, so it can't check roles");
        }
    }

    Account account(Catalog catalog, String name) {
        if (name.equals(Roles.FIRST_USER.name())) {
            return firstUser;
        }
        RoleDef role = catalog.roles().find(name).orElse(null);
        return role != null && role.login() && role.password() != null
                ? new Account(new User(role.id(), name), role.password())
                : decoy(name);
    }

    /** Fails with 28P01 if the account's password has changed, or its role can no longer log in. */
    public void checkUnchanged(Catalog catalog, Account account) {
        if (!Arrays.equals(account(catalog, account.user.name()).verifier.storedKey(), account.verifier.storedKey())) {
            throw new SqlException(SqlState.INVALID_PASSWORD, "the password is no longer valid");
        }
    }

    /** Answers a client's first SCRAM message. */
    public ScramExchange startExchange(
            Account account, byte @Nullable [] binding, String mechanism, String clientFirst) {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        return new ScramExchange(
                account.verifier,
                binding,
                mechanism,
                clientFirst,
                Base64.getEncoder().encodeToString(nonce));
    }

    /** Checks a password that was sent as it is. */
    public CompletableFuture<Boolean> check(Job job, Account account, String password) {
        String mark = HexFormat.of().formatHex(ScramVerifier.hmac(account.verifier.serverKey(), password));
        if (remembered.contains(mark)) {
            return CompletableFuture.completedFuture(true);
        }
        return job.offload(() -> {
            // Of many who come together with one password, only the first few derive its key.
            boolean right = remembered.contains(mark) || (!password.isEmpty() && account.verifier.matches(password));
            if (remembered.size() >= MAX_REMEMBERED) {
                remembered.clear();
            }
            if (right) {
                remembered.add(mark);
            }
            return right;
        });
    }

    /** Logs a failed login, at most once a second. A name that is no role's may be a password, and is left out. */
    public void logFailure(Account claimed, SocketAddress client) {
        long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
        unloggedFailures.incrementAndGet();
        if (lastLoggedSecond.getAndSet(second) != second) {
            LOG.warn(
                    "Refused a login from {} as {}: a wrong password or user. Failures since the last such line: {}",
                    client,
                    claimed.user.role() == NO_ROLE ? "an unknown user" : claimed.user.name(),
                    unloggedFailures.getAndSet(0));
        }
    }

    /** Looks like a real user's account, and matches no password. */
    private Account decoy(String name) {
        byte[] key = ScramVerifier.hmac(secret, "key of " + name);
        return new Account(new User(NO_ROLE, name), new ScramVerifier(ScramVerifier.ITERATIONS, salt(name), key, key));
    }

    private byte[] salt(String name) {
        return Arrays.copyOf(ScramVerifier.hmac(secret, "salt of " + name), ScramVerifier.SALT_BYTES);
    }
}
