import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Keeps a copy of a view through any disconnect. Its arguments are a JDBC URL for each gateway. */
public class Subscribe {
    /** A gateway that is paused or cut off says nothing. A healthy one sends something every second. */
    static final int SILENCE_MILLIS = 1500;

    /** How many copies there are of each row, at exactly {@code frontier}. The two change only together. */
    final Map<String, Long> rows = new TreeMap<>();

    String frontier = "";

    void main(String[] gateways) throws SQLException, InterruptedException {
        Properties options = new Properties();
        options.setProperty("loginTimeout", "5");
        // Each subscriber has its own order, so that a lost gateway's spread over the rest.
        Collections.shuffle(Arrays.asList(gateways).subList(1, gateways.length));
        for (int turn = 0; ; turn++) {
            try (Connection connection = DriverManager.getConnection(gateways[turn % gateways.length], options)) {
                connection.setNetworkTimeout(Runnable::run, SILENCE_MILLIS);
                follow(connection.unwrap(PGConnection.class));
            } catch (SQLException e) {
                if ("72000".equals(e.getSQLState())) {
                    System.err.println("Starting over: " + e.getMessage());
                    rows.clear();
                    frontier = "";
                } else if (e.getSQLState().matches("08...|53...|57P..")) {
                    System.err.println("Trying the next gateway: " + e.getMessage());
                    Thread.sleep(200);
                } else {
                    throw e;
                }
            }
        }
    }

    void follow(PGConnection connection) throws SQLException {
        String after = frontier.isEmpty() ? "" : " AFTER '" + connection.escapeLiteral(frontier) + "'";
        CopyOut lines = connection.getCopyAPI().copyOut("COPY (SUBSCRIBE open_tickets" + after + ") TO STDOUT");
        // Lines wait here until their frontier closes. If the connection breaks first, they will be sent again.
        List<String[]> pending = new ArrayList<>();
        for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
            // The frontier, the diff, and the row in COPY's text format.
            String[] fields = new String(line, 0, line.length - 1, StandardCharsets.UTF_8).split("\t", 3);
            if (!fields[1].equals("0")) {
                pending.add(fields);
                continue;
            }
            pending.forEach(change -> rows.merge(change[2], Long.valueOf(change[1]), Long::sum));
            rows.values().removeIf(copies -> copies == 0);
            frontier = fields[0];
            if (!pending.isEmpty()) {
                print();
            }
            pending.clear();
        }
    }

    void print() {
        StringBuilder text = new StringBuilder(frontier);
        rows.forEach((row, copies) -> text.repeat(" | " + row.replace('\t', ' '), Math.toIntExact(copies)));
        System.out.println(text);
    }
}
