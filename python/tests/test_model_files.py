"""A fetched round loads with the libraries' `from_pretrained`, from the published files alone."""

import logging
import os
from pathlib import Path

import numpy as np
import pytest
import tokenizers
import torch
import transformers
from support import SUM_OF_DELTAS, assert_same_tensors, wait_for_results
from test_libraries import LIBRARIES, build_transformer, check_training_rounds, copy_weights, start_cluster

import shardfold


@pytest.mark.parametrize("library", LIBRARIES)
def test_sites_train_from_empty_directories(library, tmp_path):
    build_model, load_model = LIBRARIES[library]
    build_model().save_pretrained(tmp_path / "initial")
    with start_cluster(tmp_path / "initial") as cluster:
        cluster.connect_operator().publish(tmp_path / "initial", files=tmp_path / "initial")
        directories = {site: tmp_path / f"site-{site}" for site in (1, 2)}
        check_training_rounds((cluster, build_model, load_model), directories, {})


def test_tokenizer_and_model_load_and_an_edited_file_is_kept(tmp_path, caplog):
    words = tokenizers.models.WordLevel({"?": 0, "hello": 1, "wörld": 2}, unk_token="?")
    backend = tokenizers.Tokenizer(words)
    backend.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=backend, unk_token="?")
    tokenizer.chat_template = "{{ messages[0].content }} wörld"
    model, initial, output = build_transformer(), tmp_path / "initial", tmp_path / "output"
    for saved in (model, tokenizer):
        saved.save_pretrained(initial)
    (license_path := tmp_path / "LICENSE").write_text("terms")
    with start_cluster(initial) as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(model.state_dict(), files=[initial, license_path])
        names = {file["name"] for file in client.describe_model()["files"]}
        assert names == {path.name for path in initial.iterdir()} - {"model.safetensors"} | {"LICENSE"}

        assert client.fetch(output, files="only") == 1
        loaded = transformers.AutoTokenizer.from_pretrained(output)
        text = loaded.apply_chat_template([{"role": "user", "content": "hello"}], tokenize=False)
        assert loaded(text, add_special_tokens=False)["input_ids"] == [1, 2]
        built = transformers.AutoModelForCausalLM.from_config(transformers.AutoConfig.from_pretrained(output))
        client.fetch_into(built.state_dict())
        assert_same_tensors(copy_weights(built), copy_weights(model))

        (output / "LICENSE").write_text("edited")
        with caplog.at_level(logging.WARNING, "shardfold"):
            client.fetch(output)
        assert "own LICENSE" in caplog.text and (output / "LICENSE").read_text() == "edited"
        client.fetch(output, files="overwrite")
        assert (output / "LICENSE").read_text() == "terms"
        with pytest.raises(shardfold.ShardfoldError, match="files='all'"):
            client.fetch(output, files="all")
        operator.publish(initial, files=[])
        assert client.describe_model()["files"] == []


def test_named_templates_and_a_second_tokenizer_load_after_a_fetch(tmp_path, caplog):
    def build_tokenizer(words):
        vocabulary = tokenizers.models.WordLevel({word: index for index, word in enumerate(words)}, "?")
        return transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizers.Tokenizer(vocabulary))

    initial, output, tokenizer = tmp_path / "initial", tmp_path / "output", build_tokenizer("?ab")
    tokenizer.chat_template = {"default": "a", "tool_use": "b"}
    for saved in (build_transformer(), tokenizer):
        saved.save_pretrained(initial)
    build_tokenizer("?ba").save_pretrained(initial / "qformer_tokenizer")
    (initial / "notes.md").touch()
    with start_cluster(initial) as cluster, caplog.at_level(logging.WARNING, "shardfold"):
        operator = cluster.connect_operator()
        assert operator.publish(initial, files=initial)["omitted_files"] == [str(initial / "notes.md")]
        assert "notes.md" in caplog.text
        cluster.connect_site(1).fetch(output)
        assert transformers.AutoTokenizer.from_pretrained(output).chat_template == tokenizer.chat_template
        second = transformers.AutoTokenizer.from_pretrained(output, subfolder="qformer_tokenizer")
        assert second.convert_tokens_to_ids(["a", "b"]) == [2, 1]

        for load_saved in (transformers.AutoModelForCausalLM, transformers.AutoTokenizer):
            load_saved.from_pretrained(output).save_pretrained(tmp_path / "resaved")
        operator.publish(tmp_path / "resaved")
        with pytest.raises(shardfold.InvalidInputError, match="keep-files"):
            operator.publish(torch.ones(3), new_layout=True)
        operator.publish(torch.ones(3), new_layout=True, keep_files=True)


@pytest.mark.parametrize("library", LIBRARIES)
def test_directory_that_a_library_has_saved_again_keeps_the_files(library, tmp_path):
    build_model, load_model = LIBRARIES[library]
    build_model().save_pretrained(tmp_path / "initial")
    with start_cluster(tmp_path / "initial") as cluster:
        operator = cluster.connect_operator()
        operator.publish(tmp_path / "initial", files=tmp_path / "initial")
        load_model(tmp_path / "initial").save_pretrained(tmp_path / "resaved")
        operator.publish(tmp_path / "resaved")
        assert operator.describe_model()["origin"] == 1


def publish_on_rank(profile, directory):
    rank = torch.distributed.get_rank()
    (directory / str(rank)).mkdir()
    os.chdir(directory / str(rank))
    operator, options = (
        shardfold.Operator(profile),
        {"files": "config.json", "group": torch.distributed.group.WORLD},
    )
    Path("config.json").write_text(str(rank))
    with pytest.raises(shardfold.ShardfoldError, match="different contents"):
        operator.publish(torch.ones(100), **options)
    Path("config.json").write_text("{}")
    return [operator.publish(torch.ones(100), **options)["round"] for _ in range(2)]


def test_ranks_publish_files_only_if_they_are_equal(start_ranks, tmp_path):
    with start_cluster(np.zeros(100, np.float32)) as cluster:
        operator = cluster.connect_operator()
        assert wait_for_results(start_ranks(2, publish_on_rank, operator.profile, tmp_path)) == [[1, 2]] * 2
        assert operator.describe_model()["origin"] == 1
        operator.fetch(tmp_path / "output")
        assert (tmp_path / "output/config.json").read_text() == "{}"


def test_site_loop_continues_when_the_files_change(tmp_path):
    vector, path = np.zeros(100, np.float32), tmp_path / "config.json"
    with shardfold.LocalCluster(vector, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()

        def publish_and_open(value):
            path.write_text(str(value))
            base = operator.publish(np.full(100, value, np.float32), files=path)["round"]
            operator.open_round(min_sites=1, base=base, optimizer=SUM_OF_DELTAS)

        publish_and_open(10)
        with shardfold.SiteLoop(cluster.connect_site(1), vector, last_round=4) as loop:
            for base in loop:
                vector += 1
                loop.submit()
                if base == 1:
                    operator.wait_for_round(2)
                    publish_and_open(20)
        assert [set(operator.fetch_arrays(number)[1]["vector"]) for number in (2, 4)] == [{11}, {21}]
