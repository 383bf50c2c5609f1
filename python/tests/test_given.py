from lockstep import _command


def test_an_output_that_cannot_be_asked_about_is_not_taken_for_absent(tmp_path):
    out = tmp_path / "out"
    assert _command.given_now(str(out)).split()[1:] == ["0"]
    out.symlink_to(out)
    assert _command.given_now(str(out)).split()[1:] == []
