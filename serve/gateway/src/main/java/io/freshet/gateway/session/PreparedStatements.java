package io.freshet.gateway.session;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Statements;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A session's prepared statements. */
final class PreparedStatements {
    private static final int MAX_STATEMENTS = 20_000;

    final DeclaredEnums enums = new DeclaredEnums();

    private final Map<String, PreparedStatement> byName = new HashMap<>(2);
    private final Claim memory = new Claim();

    /** What each name that has changed since the mark stood for then. */
    private final Map<String, Optional<PreparedStatement>> atMark = new HashMap<>(2);

    private boolean marked;
    private Statements statements;

    PreparedStatements(Statements statements) {
        this.statements = statements;
    }

    /** From now on the statements are those of another loop. Each is exchanged when it is next used. */
    void moveTo(Statements others) {
        statements = others;
    }

    /** Adds a statement. Only the unnamed one may be replaced. */
    void add(String name, PreparedStatement statement) {
        if (!name.isEmpty() && byName.containsKey(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
        remove(name);
        if (byName.size() >= MAX_STATEMENTS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a session may keep " + MAX_STATEMENTS + " prepared statements");
        }
        memory.add(statement.bytes());
        byName.put(name, statement);
    }

    PreparedStatement get(String name) {
        PreparedStatement statement = byName.get(name);
        if (statement == null) {
            throw new SqlException(
                    SqlState.INVALID_SQL_STATEMENT_NAME,
                    (name.isEmpty() ? "unnamed prepared statement" : "prepared statement \"" + name + "\"")
                            + " does not exist");
        }
        CachedStatement cached = statement.statement();
        if (cached != null && !statements.owns(cached)) {
            statement = statement.with(statements.adopt(cached), statement.shape());
            byName.put(name, statement);
        }
        return statement;
    }

    /** By their names, without the unnamed one. */
    Map<String, PreparedStatement> named() {
        Map<String, PreparedStatement> named = new TreeMap<>(byName);
        named.remove("");
        return named;
    }

    boolean mayWrite(String name) {
        PreparedStatement statement = byName.get(name);
        return statement != null && statement.mayWrite();
    }

    boolean commits(String name) {
        PreparedStatement prepared = byName.get(name);
        CachedStatement statement = prepared == null ? null : prepared.statement();
        return statement != null && statement.commits();
    }

    /** Drops the unnamed statement, and gives what brings it back in place of any later one. */
    Runnable dropUnnamed() {
        PreparedStatement dropped = byName.get("");
        remove("");
        return dropped == null ? () -> remove("") : () -> add("", dropped);
    }

    void remove(String name) {
        PreparedStatement removed = byName.remove(name);
        if (marked) {
            atMark.putIfAbsent(name, Optional.ofNullable(removed));
        }
        if (removed != null) {
            memory.add(-removed.bytes());
        }
    }

    void clear() {
        List.copyOf(byName.keySet()).forEach(this::remove);
    }

    /** Notes where the statements stand, for {@link #restore}. */
    void mark() {
        atMark.clear();
        marked = true;
    }

    void forgetMark() {
        atMark.clear();
        marked = false;
    }

    void restore() {
        marked = false;
        atMark.keySet().forEach(this::remove);
        atMark.forEach((name, statement) -> statement.ifPresent(kept -> add(name, kept)));
        atMark.clear();
    }
}
