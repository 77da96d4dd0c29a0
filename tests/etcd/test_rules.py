from msgspec.structs import replace

from hushgrid_etcd import rules


def member(number, state="waiting", **fields):
    return rules.Status(number=number, peer_urls=[], state=state, wait=f"wait {number}", **fields)


def founders(*members):
    def founds(me):
        others = [other for other in members if other is not me]
        return rules.invitee(me, others, others)

    return [me.number for me in members if me and me.state == "waiting" and founds(me)]


def test_exactly_one_founds_and_a_later_term_beats_a_longer_log():
    assert founders(member(0, last=(3, 90)), member(1, last=(4, 20)), member(2, last=(4, 21))) == [2]
    assert founders(member(0), member(1), member(2)) == [0]


def test_a_disk_that_fails_to_start_gives_way_to_an_equal_one_only():
    assert founders(member(0, last=(4, 9), failures=1), member(1, last=(4, 9)), member(2)) == [1]
    assert founders(member(0, last=(4, 9), failures=9), member(1, last=(4, 8)), member(2)) == [0]


def test_nobody_founds_unless_all_wait():
    for third in (None, member(2, "starting"), member(2, "running"), member(2, "serving")):
        assert founders(member(0), member(1), third) == []


def test_nobody_founds_on_a_look_that_has_gone_out_of_date():
    others = [member(1), member(2)]
    assert rules.invitee(member(0), others, [replace(others[0], wait="another"), others[1]]) is None


def test_an_invitation_is_good_for_one_wait():
    founder = member(0, "running", invites="wait 1")
    assert rules.sponsor(member(1), [founder, None]) is founder
    assert rules.sponsor(member(2), [founder, member(1)]) is None
    restarted = replace(member(1), wait="another")
    assert rules.sponsor(restarted, [founder, member(2)]) is None
    assert not rules.deserted(founder, [member(1), member(2)])
    assert rules.deserted(founder, [restarted, member(2)])


def test_a_member_without_quorum_runs_on_while_another_may_yet_return():
    me = member(0, "running")
    assert rules.deserted(me, [member(1), member(2)])
    assert not rules.adrift(me, [member(1), None])
    assert not rules.adrift(me, [member(1), member(2, "serving")])


def test_a_damaged_member_is_passed_over_only_if_that_loses_no_record():
    damaged = member(0, last=(4, 9), damage="a flipped bit")
    assert founders(damaged, member(1, last=(4, 7)), member(2, last=(4, 8))) == [2]
    assert founders(damaged, member(1, last=(4, 9)), member(2)) == [1]
    assert founders(damaged, replace(damaged, number=1), member(2, last=(4, 9))) == [2]
    assert founders(damaged, replace(damaged, number=1), member(2, last=(4, 8))) == []
    assert founders(damaged, member(1, last=(4, 8)), member(2)) == []


def test_an_unreadable_log_is_not_a_first_start():
    damaged = member(0, damage="a flipped bit")
    assert founders(damaged, member(1), member(2)) == []
    assert rules.stuck(damaged, [member(1), member(2)])
    assert not rules.stuck(damaged, [member(1), None])


def test_members_restart_for_a_revocation_one_at_a_time():
    def turns(*states, done=0):
        revoked = frozenset("a")
        members = [
            state and member(at, state, revoked=revoked, shut_out=revoked if at < done else frozenset())
            for at, state in enumerate(states)
        ]
        due = [me for me in members if me and me.shut_out != me.revoked]
        return [me.number for me in due if rules.has_its_turn(me, [one for one in members if one is not me])]

    assert turns("serving", "serving", "serving") == [0]
    assert turns("running", "serving", "serving", done=1) == []
    assert turns("verifying", "serving", "serving", done=1) == [1]
    assert turns("serving", "serving", "serving", done=2) == [2]
    assert turns(None, "serving", "serving") == [1]


def resumes(me, other, third=None, without=2):
    return rules.partner(me, [other, third], without) is other


def test_two_members_go_on_without_the_third_only_by_an_override():
    one, other = (member(number, last=(4, 9), members_since=(3, 2)) for number in (0, 1))
    assert not resumes(one, other, without=None) and not resumes(one, other, without=1)
    assert resumes(one, other) and resumes(other, one)
    assert resumes(replace(one, last=(5, 12)), other)  # the other stopped first
    assert resumes(one, other, third=member(2, "starting"))


def test_and_not_if_either_disk_is_unfit_or_of_another_cluster():
    whole = member(0, last=(4, 9), members_since=(0, 0))
    for doubtful in (
        member(1, last=(9, 11), members_since=(9, 11)),
        member(1, last=(3, 9), members_since=(0, 0)),
        member(1, members_since=(0, 0)),
        member(1, last=(4, 9), members_since=(0, 0), damage="a flipped bit"),
        member(1, last=(4, 9)),
    ):
        assert not resumes(whole, doubtful) and not resumes(doubtful, whole)
    assert not resumes(member(0, members_since=(0, 0)), member(1, members_since=(0, 0)))


def test_a_member_follows_one_that_has_resumed_for_its_wait():
    first = member(0, "running", last=(4, 9), members_since=(3, 2), resumes_with="wait 1")
    second = member(1, last=(4, 9), members_since=(3, 2))
    assert resumes(second, first, without=None)
    assert not rules.deserted(first, [second, None], is_overdue=True)
    restarted = replace(second, wait="another")
    assert not resumes(restarted, first)
    assert rules.deserted(first, [restarted, None], is_overdue=True)
    assert not rules.deserted(first, [restarted, None])
    assert not rules.deserted(first, [None, None], is_overdue=True)
