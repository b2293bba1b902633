package io.freshet.bench.scenario;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The scenarios of a machine that is slow but answers. It is the worst that could be: it has every leader, a replica of each source and a busy view's holder. */
final class SickScripts {
    private static final int CALM_SECONDS = 3;
    private static final int SICK_SECONDS = 20;

    private interface Sickness {
        void strike(List<String> nodes) throws IOException;
    }

    private SickScripts() {}

    static void slowDisk(Stage stage) throws IOException {
        play(stage, "take 500 ms to sync", nodes -> stage.cluster().slowDisks(nodes, 500));
    }

    static void slowCpu(Stage stage) throws IOException {
        play(stage, "have a tenth of their CPU", nodes -> stage.cluster().slowCpus(nodes, 10));
    }

    static void packetLoss(Stage stage) throws IOException {
        play(stage, "lose 5% of their packets", nodes -> stage.cluster().losePackets(nodes, 5));
    }

    static void eachInTurn(Stage stage) throws IOException {
        slowDisk(stage);
        slowCpu(stage);
        packetLoss(stage);
    }

    private static void play(Stage stage, String symptom, Sickness sickness) throws IOException {
        stage.waitSeconds(CALM_SECONDS);
        List<String> sick = inCharge(stage);
        Set<String> sources = new HashSet<>();
        sick.addAll(stage.nodes(node -> node.role().equals("replica") && sources.add(node.source())));
        try (Closeable _ = () -> Undo.persist(stage.cluster()::heal)) {
            stage.note(String.join(", ", sick) + " " + symptom);
            sickness.strike(sick);
            stage.waitSeconds(SICK_SECONDS);
            List<String> stayed =
                    inCharge(stage).stream().filter(sick::contains).toList();
            stage.note("they are well again; still in charge were "
                    + (stayed.isEmpty() ? "none" : String.join(", ", stayed)));
        }
        stage.waitSeconds(CALM_SECONDS);
    }

    private static List<String> inCharge(Stage stage) {
        List<String> nodes = new ArrayList<>(stage.nodes(Cluster.Member::leader));
        nodes.add(Scripts.holder(stage).name());
        return nodes;
    }
}
