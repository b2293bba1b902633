package io.freshet.peers;

/** The views, as SQL for Freshet and DuckDB. {@link DeephavenEngine} has its own plans for them. */
enum View {
    FILTER("SELECT id, ord, price * quantity AS total FROM s.items WHERE quantity > 40"),
    JOIN2("""
            SELECT o.customer, sum(i.price)::bigint AS total
            FROM s.items i JOIN s.orders o ON o.id = i.ord GROUP BY o.customer"""),
    JOIN3("""
            SELECT c.region, sum(i.price)::bigint AS total
            FROM s.items i JOIN s.orders o ON o.id = i.ord JOIN s.customers c ON c.id = o.customer GROUP BY c.region"""),
    TOPK("""
            SELECT product, id, price FROM (
              SELECT product, id, price, row_number() OVER (PARTITION BY product ORDER BY price DESC, id DESC) AS place
              FROM s.items) ranked
            WHERE place <= 3"""),
    DISTINCT("SELECT product, count(DISTINCT ord) AS total FROM s.items GROUP BY product"),
    LATEST("SELECT DISTINCT ON (ord) ord, id, price FROM s.items ORDER BY ord, seen DESC");

    final String sql;

    View(String sql) {
        this.sql = sql;
    }

    boolean reads(Shop.Table table) {
        return sql.contains("s." + table.name);
    }
}
