package io.freshet.gateway.auth;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.Check;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets in the bearers of tokens from the cluster's issuer. Any thread may call it. */
public final class Tokens {
    private final @Nullable Issuer issuer;
    private final String role;
    private final String roleClaim;

    /** Who has a token, and until when. */
    public record Bearer(User user, Instant expiry) {
        /** Timers don't reach as far as tokens may. */
        private static final long MOST_MILLIS = Duration.ofDays(3650).toMillis();

        public Duration timeLeft(Env env) {
            return Duration.ofMillis(Math.clamp(expiry.toEpochMilli() - env.wallMicros() / 1000, 0, MOST_MILLIS));
        }
    }

    public Tokens(ClusterConfig config) {
        String url = config.get(ClusterSetting.OIDC_ISSUER);
        this.issuer = url.isEmpty() ? null : new Issuer(url, config.get(ClusterSetting.OIDC_AUDIENCE));
        this.role = config.get(ClusterSetting.OIDC_ROLE);
        this.roleClaim = config.get(ClusterSetting.OIDC_ROLE_CLAIM);
    }

    static SqlException refusal(String reason) {
        return new SqlException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the token is refused: " + reason);
    }

    public static SqlError expired() {
        return new SqlError(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the token has expired");
    }

    /** It fails with 28000, or with 57P03 if the issuer or the controller can't be reached. */
    public CompletableFuture<Bearer> admit(Cluster cluster, Job job, String token) {
        if (issuer == null) {
            throw refusal("this cluster has no oidc.issuer");
        }
        return job.offload(() -> issuer.check(token))
                .thenCompose(checked -> cluster.awaitFirstCatalog(job)
                        .thenCompose(_ -> {
                            Users.requireConfirmedCatalog(cluster);
                            // Another gateway may only just have made the role.
                            return roleOf(checked.claims(), cluster.catalog()).isPresent()
                                    ? CompletableFuture.completedFuture(cluster.catalog())
                                    : cluster.catchUp(job);
                        })
                        .thenApply(catalog -> {
                            if (checked.expiry().toEpochMilli() <= cluster.env().wallMicros() / 1000) {
                                throw expired().toException();
                            }
                            RoleDef found = roleOf(checked.claims(), catalog).orElseThrow(Tokens::withoutRole);
                            return new Bearer(
                                    new User(found.id(), found.name(), found.id(), checked.claims()), checked.expiry());
                        }));
    }

    /** Fails with 28000 if the token would no longer get the same role. */
    public void checkUnchanged(Catalog catalog, User user) {
        if (roleOf(Check.notNull(user.claims(), "a bearer's claims"), catalog)
                .filter(found -> found.id() == user.role())
                .isEmpty()) {
            throw withoutRole();
        }
    }

    private static SqlException withoutRole() {
        return refusal("it stands for no role that tokens may have");
    }

    /** The issuer may name any role, so only the members of {@code oidc.role} count, and never a superuser. */
    private Optional<RoleDef> roleOf(Claims claims, Catalog catalog) {
        Roles roles = catalog.roles();
        List<String> named = roleClaim.isEmpty() ? List.of(role) : claims.values(roleClaim);
        return roles.find(role)
                .filter(common -> common.id() != Roles.PUBLIC.id())
                .flatMap(common -> named.stream()
                        .flatMap(name -> roles.find(name).stream())
                        .filter(each -> !roles.isSuperuser(each.id()) && roles.actsAs(each.id(), common.id()))
                        .findFirst());
    }
}
