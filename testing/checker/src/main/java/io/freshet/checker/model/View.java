package io.freshet.checker.model;

import java.util.List;

/**
 * A query over the checker's tables. Every column is a whole number, and the first is {@code branch}. Every relation
 * has an alias, so that the oracle can put a subquery in its place.
 */
public record View(String name, String query, List<String> sources) {
    public static final List<String> SOURCES = List.of("carriers", "orders", "shipments");

    public static final View PAIRS = new View("audit_pairs", """
            SELECT o.branch, count(*) AS pairs, sum(o.balance - s.balance) AS difference
            FROM orders.audit_accounts o JOIN shipments.audit_accounts s ON s.id = o.id
            GROUP BY o.branch""", List.of("orders", "shipments"));

    /** Has duplicate rows. */
    private static final View UNMATCHED = new View("audit_unmatched", """
            SELECT s.branch, s.id % 2 AS parity
            FROM shipments.audit_accounts s LEFT JOIN carriers.audit_accounts c ON c.id = s.id
            WHERE c.id IS NULL OR c.balance < s.balance""", List.of("carriers", "shipments"));

    public static final View RICHEST = new View("audit_richest", """
            SELECT branch, id, balance FROM (
              SELECT branch, id, balance, row_number() OVER (PARTITION BY branch ORDER BY balance DESC, id) AS place
              FROM (SELECT branch, id, balance FROM carriers.audit_accounts c
                    UNION ALL SELECT branch, id, balance FROM orders.audit_accounts o
                    UNION ALL SELECT branch, id, balance FROM shipments.audit_accounts s) everyone) ranked
            WHERE place <= 2""", SOURCES);

    /** A view on views. */
    public static final View TOTALS = new View("audit_totals", """
            SELECT c.branch, c.total + o.total + s.total AS total
            FROM audit_in_carriers c JOIN audit_in_orders o ON o.branch = c.branch
            JOIN audit_in_shipments s ON s.branch = c.branch""", SOURCES);

    /** The views that exist throughout a run, each after those that it reads. */
    public static final List<View> STANDING =
            List.of(branches("carriers"), branches("orders"), branches("shipments"), PAIRS, UNMATCHED, RICHEST, TOTALS);

    /** Changes so many rows that it soon fills the socket of a subscriber that doesn't read. */
    public static final View GRID = new View("audit_grid", """
            SELECT o.branch, o.id, s.id AS other, o.balance + s.balance AS balance
            FROM orders.audit_accounts o JOIN shipments.audit_accounts s ON s.branch = o.branch""", PAIRS.sources);

    /** Not a view, but a direct read of a source's table. */
    public static View table(String source) {
        return new View(
                "the accounts of " + source,
                "SELECT branch, id, balance FROM " + Table.ACCOUNTS.in(source) + " a",
                List.of(source));
    }

    public View renamed(String newName) {
        return new View(newName, query, sources);
    }

    public String create() {
        return "CREATE MATERIALIZED VIEW " + name + " AS " + query;
    }

    private static View branches(String source) {
        return new View(
                "audit_in_" + source,
                "SELECT branch, count(*) AS accounts, sum(balance) AS total, max(balance) AS most FROM "
                        + Table.ACCOUNTS.in(source) + " a GROUP BY branch",
                List.of(source));
    }
}
