package io.freshet.gateway.system;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.auth.Claims;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The functions of the schema {@code freshet} that read the caller's token. Without a token there are no claims. */
public final class ClaimFunctions {
    public static final String CLAIM = "claim";
    public static final String CLAIM_VALUES = "claim_values";
    public static final String CLAIMS = "claims";

    static final Set<String> NAMES = Set.of(CLAIM, CLAIM_VALUES, CLAIMS);

    private ClaimFunctions() {}

    static void defineAll() {
        SystemFunctions.define(
                CLAIM,
                List.of(SqlType.TEXT),
                SqlType.TEXT,
                (caller, arguments) -> claimsOf(caller)
                        .map(claims -> claims.text(arguments.getFirst().text()))
                        .orElse(null));
        SystemFunctions.define(
                CLAIM_VALUES,
                List.of(SqlType.TEXT),
                SqlType.TEXT.array(),
                (caller, arguments) -> claimsOf(caller)
                        .map(claims -> claims.values(arguments.getFirst().text()))
                        .orElse(List.of()));
        SystemFunctions.defineWaiting(
                CLAIMS,
                List.of(),
                SqlType.JSONB,
                (caller, _, _) -> CompletableFuture.completedFuture(claimsOf(caller)
                        .map(claims -> ValueType.of(SqlType.JSONB).parse(claims.toJson()))
                        .orElse(Datum.NULL)));
    }

    private static Optional<Claims> claimsOf(Caller caller) {
        return Optional.ofNullable(caller.login().claims());
    }
}
