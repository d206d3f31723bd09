//! Which fields of a model request could tell one sender from another.
//!
//! Servers that copy a vendor's API borrow fields from all the others, so one list serves every
//! dialect. What a field may cost is another question, which the quote answers.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use crate::scan::{self, member};

/// What a wallet knows about a field, from its name alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    /// It names a user, a session or an earlier request, and leaves the answer as it is.
    Identifying,
    /// It is a prompt or a setting, and so shapes the answer.
    Harmless,
    /// It could be either.
    Unknown,
}

impl Field {
    /// The class of the field with exactly this name.
    pub fn named(name: &str) -> Self {
        static KNOWN: LazyLock<HashMap<&str, Field>> = LazyLock::new(|| {
            let harmless = HARMLESS.into_iter().flat_map(names).map(|it| (it, Field::Harmless));
            harmless.chain(names(IDENTIFYING).map(|it| (it, Field::Identifying))).collect()
        });
        KNOWN.get(name).copied().unwrap_or(Self::Unknown)
    }
}

/// How the members of an object inside a request are judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inside {
    /// By the vendors' names for settings and for the parts of a prompt.
    Settings,
    /// The same, in a list of messages or items, of which the model has written some.
    Transcript,
    /// A list of parts. Any other value in such a place is a tool's result.
    Parts,
    /// A server or a model chooses the names, so only those that are known to identify are removed.
    Open,
}

impl Inside {
    /// For the value of a top-level field. `None` if it is the app's own data, such as a schema.
    pub fn of_field(name: &str) -> Option<Self> {
        match name {
            "messages" | "input" => Some(Self::Transcript),
            _ if is_in(WITH_SETTINGS, name) => Some(Self::Settings),
            _ => is_in(WITH_OPEN_NAMES, name).then_some(Self::Open),
        }
    }

    /// For an `item` of a list that is judged in this way.
    pub fn of_item(self, item: &[u8]) -> Option<Self> {
        let text = |name| member(item, name).and_then(scan::text);
        let is_the_apps = |kind: &[u8]| {
            kind.ends_with(b"_output")
                || matches!(kind, b"message" | b"configuration_update" | b"additional_tools")
        };
        match self {
            Self::Transcript
                if text("role").map_or(text("type").is_some_and(|it| !is_the_apps(it)), |it| {
                    it == b"assistant"
                }) =>
            {
                Some(Self::Open)
            }
            Self::Parts => text("type").map(|_| Self::Settings),
            Self::Transcript | Self::Settings => Some(Self::Settings),
            Self::Open => Some(Self::Open),
        }
    }

    /// For the `value` of a member that has passed.
    pub fn of_member(self, name: &str, value: &[u8]) -> Option<Self> {
        match name {
            _ if self == Self::Open || is_in(OWN_DATA, name) => None,
            "content" | "output" => value.starts_with(b"[").then_some(Self::Parts),
            _ => Some(Self::Settings),
        }
    }

    /// The class of a member with exactly this name.
    pub fn class(self, name: &str) -> Field {
        // A long transcript has thousands of members.
        static KNOWN: LazyLock<HashSet<&str>> =
            LazyLock::new(|| names(NESTED).chain(names(OWN_DATA)).collect());
        match Field::named(name) {
            Field::Unknown if self == Self::Open || KNOWN.contains(name) => Field::Harmless,
            class => class,
        }
    }
}

fn names(list: &str) -> impl Iterator<Item = &str> {
    list.split(' ')
}

fn is_in(list: &str, name: &str) -> bool {
    names(list).any(|listed| listed == name)
}

/// Whether a request is one with which the vendors' SDKs ask a model, whatever a price table says of it.
/// `has` says whether its body has a field.
///
/// The SDK writes the path's ending, and what comes before is the app's base URL. Other APIs use the
/// same words, so under any base but `/v1` the body must look like the vendor's too.
pub fn asks_a_model(path: &str, is_a_form: bool, has: impl Fn(&str) -> bool) -> bool {
    let path = path.trim_end_matches('/');
    let fits = |(ending, fields): &(&str, &str)| {
        path.strip_suffix(ending).is_some_and(|base| base == "/v1" || fields.split(' ').any(&has))
    };
    SURE_MODEL_PATHS.iter().any(fits)
        || (!is_a_form && has("model") && MODEL_PATHS.iter().any(fits))
}

/// The endings at which a request always names its model, each with the fields that may hold its prompt.
const MODEL_PATHS: [(&str, &str); 7] = [
    ("/completions", "prompt"),
    ("/embeddings", "input messages"),
    ("/responses", RESPONSE_PROMPTS),
    ("/responses/compact", RESPONSE_PROMPTS),
    ("/responses/input_tokens", RESPONSE_PROMPTS),
    ("/messages", "messages"),
    ("/messages/count_tokens", "messages"),
];

const RESPONSE_PROMPTS: &str =
    "conversation input instructions messages previous_response_id prompt";

/// The same for requests that need not name a model. Some may be forms.
const SURE_MODEL_PATHS: [(&str, &str); 7] = [
    ("/chat/completions", "model messages"),
    ("/images/generations", "model prompt"),
    ("/images/edits", "model prompt"),
    ("/images/variations", "model image"),
    ("/audio/speech", "model input"),
    ("/audio/transcriptions", "model file"),
    ("/audio/translations", "model file"),
];

const HARMLESS: [&str; 8] =
    [OPENAI, OPENAI_MEDIA, ANTHROPIC, OTHER_VENDORS, OTHER_MEDIA, VLLM, SGLANG, LLAMA_CPP];

const IDENTIFYING: &str = "\
    api_key cache_salt client_metadata comparison_response_id diagnostics \
    internal_chat_message_metadata_passthrough litellm_metadata litellm_session_id \
    litellm_trace_id metadata previous_message_id prompt_cache_key request_id rid routing_key \
    safety_identifier session_id trace user user_id user_profile_id workspace_id";

/// The top-level fields that hold objects of the vendors' own, and those in which a server chooses the names.
const WITH_SETTINGS: &str = "\
    audio background_options cache_control compaction container context_management conversation \
    function_call functions instructions mcp_servers output_config output_format prediction prompt \
    prompt_cache_options reasoning response_format resumption stream_options system text thinking \
    thread tool_choice tools web_search_options";
const WITH_OPEN_NAMES: &str = "\
    chat_template_kwargs fallbacks moderation multi_agent plugins provider sampling_params \
    search_parameters usage";

/// Below the top level: the members that hold what an app has written for the model or a tool.
const OWN_DATA: &str = "\
    annotations arguments attributes configs data env filters functionDeclarations \
    function_declarations headers input input_examples input_schema json json_schema output_schema \
    parameters properties required schema trigger variables";

/// The other members of the vendors' settings and parts, beside the names that also stand at the top.
const NESTED: &str = "\
    acknowledged_safety_checks action add allowed_callers allowed_domains allowed_tools always \
    approval_request_id approve approximate async audio_url authorization authorization_token \
    bill_to block_binding blocked_domains budget_tokens caching call_id caller caller_id citations \
    city clear_at clear_at_least clear_tool_inputs code compact_threshold compression connector_id \
    container_id content context context_compression continuation_id continuous_usage_stats \
    country custom deadline default_config defer_loading definition description detail \
    disable_parallel_tool_use display display_height display_height_px display_number \
    display_width display_width_px document_url domain domain_secrets download_id \
    eager_input_streaming edits effort embedding_weight enable_zoom enabled encrypted_content \
    environment error evict_on_complete exclude exclude_tools execution exit_code experimental \
    external_web_access file_data file_id file_ids file_url filename format fps function \
    generate_summary hybrid_search id image_embeds image_url include_obfuscation include_usage \
    index input_audio input_image_mask is_error keep max_characters max_content_tokens \
    max_num_results max_output_length max_results max_uses media_type memory_limit message \
    mime_type mode name namespace network_policy never outcome output oversized_image partial path \
    pause_after_compaction persistent phase prefix prefix_mismatch_behavior prewarm \
    prompt_cache_breakpoint ranker ranking_options read_only reason reasoning_content reference \
    region remaining remove replace require_approval response_inclusion role scope score_threshold \
    search_content_types search_context_size server_description server_label server_name \
    server_url size_bytes skill_id skills source state_changes status stderr stdout strict summary \
    syntax tab_id tabs task_budget text_weight timezone title tool tool_call_id tool_name \
    tool_names tool_use_id toolset_name total transformations ttl tunnel_id type url url_sources \
    use_cache user_location uuid value vector_store_ids version video video_url";

const OPENAI: &str = "\
    audio background background_options best_of context_management conversation dimensions echo \
    encoding_format frequency_penalty function_call functions image include input instructions \
    logit_bias logprobs max_completion_tokens max_output_tokens max_tokens max_tool_calls messages \
    modalities model moderation n parallel_tool_calls personality prediction presence_penalty \
    previous_response_id prompt prompt_cache_options prompt_cache_retention reasoning \
    reasoning_effort response_format seed service_tier stop store stream stream_options suffix \
    temperature text tool_choice tools top_logprobs top_p truncation verbosity web_search_options";

const OPENAI_MEDIA: &str = "\
    chunking_strategy complexity encrypted_edit_state file frame_count frame_duration_ms images \
    input_fidelity keywords known_speaker_names known_speaker_references language languages markup \
    mask output_compression partial_images previous_request_id quality size stream_format style \
    svg timestamp_granularities voice";

/// Servers that copy OpenAI's images and audio, such as Together, Kokoro and whisper.cpp.
const OTHER_MEDIA: &str = "\
    aspect_ratio beam_size guidance_scale height hotwords lang_code negative_prompt \
    num_inference_steps sample_rate steps temperature_inc to_language vad_filter width";

const ANTHROPIC: &str = "\
    anthropic_beta anthropic_version cache_control compaction container fallbacks inference_geo \
    mcp_servers output_config output_format resumption server_timeout_minutes speed \
    stop_sequences system thinking thread top_k";

/// OpenRouter, Groq, Mistral, Together, xAI, Qwen, Ollama, and those that sell embeddings.
const OTHER_VENDORS: &str = "\
    cached_content context_length_exceeded_behavior disable_tool_validation embedding_type \
    embedding_types enable_thinking include_reasoning input_type late_chunking max_gen_len \
    max_tokens_to_sample models multi_agent normalized num_predict output_dimension output_dtype \
    plugins preset prompt_mode provider random_seed reasoning_format safe_prompt search_parameters \
    task think thinking_budget top_a transforms truncate usage";

const VLLM: &str = "\
    add_generation_prompt add_special_tokens allowed_token_ids bad_words chat_template \
    chat_template_kwargs continue_final_message documents embed_dtype endianness guided_choice \
    guided_grammar guided_json guided_regex guided_whitespace_pattern ignore_eos \
    include_stop_str_in_output length_penalty min_p min_tokens normalize prompt_logprobs \
    repetition_penalty return_token_ids return_tokens_as_token_ids skip_special_tokens \
    spaces_between_special_tokens stop_token_ids structural_tag structured_outputs \
    thinking_token_budget truncate_prompt_tokens truncation_side use_beam_search";

const SGLANG: &str = "\
    ebnf max_new_tokens min_new_tokens no_stop_trim regex sampling_params separate_reasoning \
    stop_regex stream_reasoning";

const LLAMA_CPP: &str = "\
    adaptive_decay adaptive_target cache_prompt dry_allowed_length dry_base dry_multiplier \
    dry_penalty_last_n dry_sequence_breakers dynatemp_exponent dynatemp_range embd_normalize \
    grammar grammar_lazy grammar_triggers json_schema min_keep mirostat mirostat_eta mirostat_tau \
    n_cmpl n_discard n_indent n_keep n_predict n_probs post_sampling_probs preserved_tokens \
    reasoning_budget repeat_last_n repeat_penalty return_progress samplers t_max_predict_ms \
    thinking_budget_tokens timings_per_token top_n_sigma typical_p xtc_probability xtc_threshold";

#[cfg(test)]
mod tests {
    use super::*;

    /// Or `--drop-unknown-fields` could lose a cap.
    #[test]
    fn every_spelling_of_a_cap_is_harmless() {
        assert!(crate::dialect::CAPS.iter().all(|cap| Field::named(cap) == Field::Harmless));
    }

    #[test]
    fn no_name_is_listed_twice() {
        let lists = HARMLESS.iter().chain([&IDENTIFYING, &NESTED]);
        let mut names: Vec<_> = lists.flat_map(|list| list.split(' ')).collect();
        names.sort();
        assert_eq!(names.windows(2).find(|pair| pair[0] == pair[1] || pair[0].is_empty()), None);
    }
}
