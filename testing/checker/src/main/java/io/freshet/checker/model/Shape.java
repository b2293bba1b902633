package io.freshet.checker.model;

import java.util.List;

/** A query over shelves of {@linkplain Lot lots}, and its answer. */
public enum Shape {
    /** It fails on a row whose divisor is 0. Only transactions that can't commit write such rows. */
    TOTALS(
            "SELECT shelf, ticket, count(*) AS parcels, sum(number / divisor) AS numbers FROM %s GROUP BY shelf, ticket"),

    /** Joins the first two shelves, whose transactions are open at the same time. */
    PAIRS("""
            SELECT a.ticket, b.ticket AS other, count(*) AS pairs FROM %1$s a JOIN %1$s b ON b.number = a.number
            WHERE a.shelf = 0 AND b.shelf = 1 GROUP BY a.ticket, b.ticket""");

    private final String query;

    Shape(String query) {
        this.query = query;
    }

    public String over(String parcels) {
        return query.formatted(parcels);
    }

    public Rows answer(List<Lot> shelves) {
        Rows.Builder rows = new Rows.Builder();
        switch (this) {
            case TOTALS -> {
                for (int shelf = 0; shelf < shelves.size(); shelf++) {
                    Lot lot = shelves.get(shelf);
                    if (lot.size() > 0) {
                        rows.add(shelf + "\t" + lot.ticket() + "\t" + lot.size() + "\t" + lot.sumOfNumbers(), 1);
                    }
                }
            }
            case PAIRS -> {
                int pairs = Math.min(shelves.get(0).size(), shelves.get(1).size());
                if (pairs > 0) {
                    rows.add(shelves.get(0).ticket() + "\t" + shelves.get(1).ticket() + "\t" + pairs, 1);
                }
            }
        }
        return rows.build();
    }

    /** The tickets in one row of an answer. */
    public List<Long> tickets(String row) {
        String[] fields = row.split("\t", -1);
        long second = Long.parseLong(fields[1]);
        return this == TOTALS ? List.of(second) : List.of(Long.parseLong(fields[0]), second);
    }
}
