"""Clients of other releases get an answer or a reason, never a silent failure."""

import ssl

import pytest

from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection


def test_client_of_a_later_release_is_served(cluster):
    address = get_node_address(cluster, cluster.get_leader())
    requests = [{"LaterRequest": {"round": 1}}, {"GetModel": {"later_field": [1, 2], "with_layout": False}}]
    with open_connection(address, create_tls_context(cluster.get_profile(1))) as connection:
        hello, refusal, model = exchange_messages(connection, requests)
    assert refusal["Error"]["code"] == "upgrade_required"
    assert hello["release"] in refusal["Error"]["message"]
    assert "Model" in model


def test_client_of_another_protocol_is_refused_in_the_handshake(cluster):
    context = create_tls_context(cluster.get_profile(1))
    context.set_alpn_protocols(["shardfold/1"])
    with pytest.raises(ssl.SSLError, match=r"(?i)no.application.protocol"):
        open_connection(get_node_address(cluster, "coordinator-0"), context)
