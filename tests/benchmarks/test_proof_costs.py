from benchmarks import proof


def test_the_benchmark_of_the_proof_runs_and_checks_its_answers(capsys):
    proof.main(["--probes", "3", "--homes", "4"])
    printed = capsys.readouterr().out
    assert "3 prices: a proof has 976 bytes" in printed
    assert "make and check an opening" in printed
