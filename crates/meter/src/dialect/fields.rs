//! Which top-level fields of a model request could tell one sender from another.
//!
//! Servers that copy a vendor's API borrow fields from all the others, so one list serves every
//! dialect. What a field may cost is another question, which the quote answers.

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
        let is_in = |list: &str| list.split(' ').any(|listed| listed == name);
        if is_in(IDENTIFYING) {
            Self::Identifying
        } else if HARMLESS.into_iter().any(is_in) {
            Self::Harmless
        } else {
            Self::Unknown
        }
    }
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
    cache_salt client_metadata diagnostics litellm_metadata litellm_session_id litellm_trace_id \
    metadata prompt_cache_key request_id rid safety_identifier session_id trace user user_id \
    user_profile_id";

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
        let lists = HARMLESS.iter().chain([&IDENTIFYING]);
        let mut names: Vec<_> = lists.flat_map(|list| list.split(' ')).collect();
        names.sort();
        assert_eq!(names.windows(2).find(|pair| pair[0] == pair[1] || pair[0].is_empty()), None);
    }
}
